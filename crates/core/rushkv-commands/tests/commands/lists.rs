//! Long lists: their costs, and insertions that exhaust the gaps between positions.

use rushkv_types::Random;

use crate::partition::Partition;

fn create_list(length: usize) -> Partition {
    let mut partition = Partition::default();
    let items: String = (0..length).map(|index| format!(" i{index}")).collect();
    assert_eq!(partition.run_line(&format!("RPUSH l{items}")), format!(":{length}"));
    partition
}

#[test]
fn work_at_the_ends_and_at_an_index_does_not_depend_on_length() {
    let measure_costs = |length: usize| {
        let mut partition = create_list(length);
        let middle = length / 2;
        let lines = [
            "LPUSH l a",
            "RPUSH l b",
            "LPOP l",
            "RPOP l 3",
            "LMOVE l l LEFT RIGHT",
            "LREM l 1 i1",
            "LTRIM l 1 -2",
            &format!("LINDEX l {middle}"),
            &format!("LSET l {middle} c"),
            &format!("LRANGE l {middle} {}", middle + 9),
            "LINSERT l AFTER i5 d",
            "LREM l 1 i7",
            "RPOP l",
            "LRANGE l -5 -1",
            "MEMORY USAGE l",
            "LTRIM l 0 9",
        ];
        lines.map(|line| {
            assert!(!partition.run_line(line).starts_with('-'));
            (partition.read_count.get(), partition.mutations.iter().count())
        })
    };
    assert_eq!(measure_costs(200), measure_costs(100_000));
}

#[test]
fn repeated_insertions_at_few_pivots_keep_the_order_and_move_few_items() {
    const INSERTION_COUNT: usize = 3000;
    for seed in 0..4 {
        let (mut partition, mut random) = (create_list(4), Random::new(seed));
        let mut expected: Vec<_> = (0..4).map(|index| format!("i{index}")).collect();
        let mut mutation_count = 0;
        for index in 0..INSERTION_COUNT {
            let (pivot, is_after) =
                (format!("i{}", 3 - random.draw_below(seed + 1)), random.draw_chance(1, 2));
            let side = if is_after { "AFTER" } else { "BEFORE" };
            partition.run_line(&format!("LINSERT l {side} {pivot} n{index}"));
            mutation_count += partition.mutations.iter().count();
            let pivot_index = expected.iter().position(|item| *item == pivot).unwrap();
            expected.insert(pivot_index + usize::from(is_after), format!("n{index}"));
        }
        let reply = partition.run_line("LRANGE l 0 -1");
        assert_eq!(reply.split(' ').skip(2).step_by(2).collect::<Vec<_>>(), expected);
        assert!(mutation_count < 60 * INSERTION_COUNT, "{mutation_count} mutations with seed {seed}");
    }
}
