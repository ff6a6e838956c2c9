//! Seeded edits of valid frames and disks cause errors, never panics.

use rushkv_sim::fuzzing::NodeFuzzer;
use rushkv_types::Random;

/// Returns `selector_count` random bytes, followed by a short edit that favors the extremes of varints.
fn draw_input(random: &mut Random, selector_count: usize) -> Vec<u8> {
    let mut input: Vec<u8> = (0..=selector_count).map(|_| random.draw_u64() as u8).collect();
    input.push([0, 1, 1, 1, 2, u8::MAX][random.draw_below(6) as usize]);
    match random.draw_below(4) {
        0 => input.extend([0xff; 9].into_iter().chain([1])),
        1 => input.push(random.draw_below(4) as u8),
        _ => input.extend((0..random.draw_below(3)).map(|_| random.draw_u64() as u8)),
    }
    input
}

/// Requires that the edits include both refused and accepted input.
fn check_edits(
    input_count: usize,
    selector_count: usize,
    apply_input: impl Fn(&mut NodeFuzzer, &[u8]) -> bool,
) {
    let (mut random, mut fuzzer) = (Random::new(1), NodeFuzzer::new(1));
    let refused_count = (0..input_count)
        .filter(|_| apply_input(&mut fuzzer, &draw_input(&mut random, selector_count)))
        .count();
    assert!(
        (input_count / 100..input_count * 99 / 100).contains(&refused_count),
        "{refused_count} of {input_count} inputs were refused"
    );
}

#[test]
fn server_survives_edited_frames() {
    check_edits(200_000, 1, |fuzzer, input| fuzzer.deliver_edited_frame(true, input));
}

#[test]
fn manager_survives_edited_frames() {
    check_edits(200_000, 1, |fuzzer, input| fuzzer.deliver_edited_frame(false, input));
}

#[test]
fn recovery_survives_edited_disks() {
    check_edits(20_000, 3, NodeFuzzer::recover_edited_disk);
}
