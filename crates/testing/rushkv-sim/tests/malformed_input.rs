//! Seeded edits of valid frames and disks cause errors, never panics.

use rushkv_commands::ScriptEngine;
use rushkv_sim::fuzzing::NodeFuzzer;
use rushkv_sim::value_fuzzing::{decode_rdb_input, run_lua_input};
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

/// Requires that seeded edits of the valid `sample` include both refused and accepted input.
fn check_sample_edits(sample: &[u8], is_refused: impl Fn(&[u8]) -> bool) {
    assert!(!is_refused(sample));
    let (mut random, input_count) = (Random::new(1), 5_000);
    let mut draw_edited_sample = || {
        let (mut input, index) = (sample.to_vec(), random.draw_below(sample.len() as u64) as usize);
        input.splice(index..=index, draw_input(&mut random, 0).split_off(2));
        input
    };
    let refused_count = (0..input_count).filter(|_| is_refused(&draw_edited_sample())).count();
    assert!(
        (1..input_count).contains(&refused_count),
        "{refused_count} of {input_count} inputs were refused"
    );
}

#[test]
fn rdb_decoder_survives_edited_files_and_payloads() {
    check_sample_edits(include_bytes!("../../../base/rushkv-rdb/tests/files/redis-8.rdb"), decode_rdb_input);
    check_sample_edits(b"\x04\x02\x01a\x03one\x01b\xc0\x07\x09\x00", decode_rdb_input);
}

#[test]
fn lua_survives_edited_scripts() {
    let engine = ScriptEngine::default();
    let sample = b"return {redis.call('RPUSH', KEYS[1], cmsgpack.pack(cjson.decode(ARGV[1]))), ARGV[1]:gsub('%d+', '%0')}\0[1, {\"a\": 25}]";
    check_sample_edits(sample, |input| run_lua_input(&engine, input));
}
