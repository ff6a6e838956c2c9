//! HyperLogLog counters, in Redis's format and with its hash function, so that both can merge each other's strings.
//!
//! A string is `HYLL`, the encoding, three zeros, a cached count, and the registers. The dense encoding has 6 bits for each
//! register. The sparse one has runs: `00LLLLLL` and `01LLLLLL LLLLLLLL` for zeros, and `1VVVVVLL` for a value up to 32.

use super::strings::{get_string, update_value};
use crate::context::Context;
use crate::error::{Result, fail_with};
use crate::view::Header;

const INDEX_BITS: u32 = 14;
const REGISTER_COUNT: usize = 1 << INDEX_BITS;
/// The bits of a hash that determine the value of a register, which is at most one more.
const RANK_BITS: usize = 64 - INDEX_BITS as usize;
const HEADER_BYTES: usize = 16;
const DENSE_BYTES: usize = HEADER_BYTES + REGISTER_COUNT * 6 / 8;
const MAX_SPARSE_BYTES: usize = 3000;
const MAX_SPARSE_VALUE: u8 = 32;
const DENSE: u8 = 0;
const SPARSE: u8 = 1;
/// The cost of a pass over all registers.
const WORK_UNITS_PER_PASS: u64 = 256;

type Registers = [u8; REGISTER_COUNT];

/// MurmurHash64A, with Redis's seed.
fn hash_element(element: &[u8]) -> u64 {
    const MULTIPLIER: u64 = 0xc6a4_a793_5bd1_e995;

    let shift_down = |number: u64| number ^ number >> 47;
    let (words, rest) = element.as_chunks();
    let mut hash = 0xadc8_3b19 ^ (element.len() as u64).wrapping_mul(MULTIPLIER);
    for &word in words {
        let mixed = shift_down(u64::from_le_bytes(word).wrapping_mul(MULTIPLIER)).wrapping_mul(MULTIPLIER);
        hash = (hash ^ mixed).wrapping_mul(MULTIPLIER);
    }
    if !rest.is_empty() {
        hash = (hash ^ rest.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)))
            .wrapping_mul(MULTIPLIER);
    }
    shift_down(shift_down(hash).wrapping_mul(MULTIPLIER))
}

/// Returns the index of the register of `element`, and the value to which it raises that.
fn locate_element(element: &[u8]) -> (usize, u8) {
    let hash = hash_element(element);
    (hash as usize % REGISTER_COUNT, (hash >> INDEX_BITS | 1 << RANK_BITS).trailing_zeros() as u8 + 1)
}

/// Returns the header of `key`, which must be absent or hold a counter.
fn get_counter<'a>(context: &Context<'a>, key: &[u8]) -> Result<Option<Header<'a>>> {
    let header = get_string(context, key)?;
    match header.map(|header| (header.value, header.value.len())) {
        None
        | Some(
            ([b'H', b'Y', b'L', b'L', DENSE, ..], DENSE_BYTES)
            | ([b'H', b'Y', b'L', b'L', SPARSE, ..], HEADER_BYTES..),
        ) => Ok(header),
        _ => fail_with("WRONGTYPE Key is not a valid HyperLogLog string value."),
    }
}

fn is_dense(header: Header<'_>) -> bool {
    header.value[4] == DENSE
}

/// Returns the four registers in three bytes of the dense encoding.
fn unpack_registers([low, middle, high]: [u8; 3]) -> [u8; 4] {
    let bits = u32::from_le_bytes([low, middle, high, 0]);
    [0, 6, 12, 18].map(|shift| (bits >> shift) as u8 & 0x3f)
}

/// Raises `registers` to those of the counter in `header`.
fn merge_registers(context: &Context<'_>, registers: &mut Registers, header: Header<'_>) -> Result {
    const CORRUPT_COUNTER: &str = "INVALIDOBJ Corrupted HLL object detected";

    context.view.charge_work(WORK_UNITS_PER_PASS)?;
    let (mut bytes, mut remaining) = (&header.value[HEADER_BYTES..], &mut registers[..]);
    if is_dense(header) {
        for (group, &packed) in remaining.as_chunks_mut::<4>().0.iter_mut().zip(bytes.as_chunks().0) {
            group
                .iter_mut()
                .zip(unpack_registers(packed))
                .for_each(|(register, value)| *register = value.max(*register));
        }
        return Ok(());
    }
    while let Some(&opcode) = bytes.split_off_first() {
        let (length, value) = match opcode {
            ..0x40 => (opcode.into(), 0),
            0x40..0x80 => {
                (u16::from_be_bytes([opcode & 0x3f, *bytes.split_off_first().ok_or(CORRUPT_COUNTER)?]), 0)
            }
            _ => ((opcode & 3).into(), (opcode >> 2 & 0x1f) + 1),
        };
        let run = remaining.split_off_mut(..=usize::from(length)).ok_or(CORRUPT_COUNTER)?;
        if value > 0 {
            run.iter_mut().for_each(|register| *register = value.max(*register));
        }
    }
    if remaining.is_empty() { Ok(()) } else { fail_with(CORRUPT_COUNTER) }
}

/// Returns a header whose cached count is marked as outdated.
fn start_counter(encoding: u8) -> Vec<u8> {
    [&b"HYLL"[..], &[encoding], &[0; 10], &[0x80]].concat()
}

fn encode_sparse_counter(registers: &Registers) -> Option<Vec<u8>> {
    let mut counter = start_counter(SPARSE);
    for run in registers.chunk_by(|left, right| left == right) {
        match (run[0], run.len() - 1) {
            (0, length @ ..0x40) => counter.push(length as u8),
            (0, length) => counter.extend((0x4000 | length as u16).to_be_bytes()),
            (value @ ..=MAX_SPARSE_VALUE, _) => {
                counter.extend(run.chunks(4).map(|part| 0x80 | (value - 1) << 2 | (part.len() as u8 - 1)))
            }
            _ => return None,
        }
    }
    (counter.len() <= MAX_SPARSE_BYTES).then_some(counter)
}

fn encode_counter(registers: &Registers, must_be_dense: bool) -> Vec<u8> {
    let sparse_counter = if must_be_dense { None } else { encode_sparse_counter(registers) };
    sparse_counter.unwrap_or_else(|| {
        let mut counter = start_counter(DENSE);
        for group in registers.as_chunks::<4>().0 {
            let bits = group.iter().rev().fold(0, |bits, &value| bits << 6 | u32::from(value));
            counter.extend_from_slice(&bits.to_le_bytes()[..3]);
        }
        counter
    })
}

/// Returns the limit of a series whose terms `compute_term` yields, and which starts at `sum`.
fn sum_series(mut sum: f64, mut compute_term: impl FnMut() -> f64) -> f64 {
    loop {
        let next_sum = sum + compute_term();
        if std::mem::replace(&mut sum, next_sum) == next_sum {
            return sum;
        }
    }
}

/// The improved raw estimator of Otmar Ertl, "New cardinality estimation algorithms for HyperLogLog sketches", 2017.
fn estimate_count(registers: &Registers) -> u64 {
    let mut histogram = [0u32; 64];
    registers.iter().for_each(|&value| histogram[usize::from(value)] += 1);
    let total = REGISTER_COUNT as f64;
    let (mut root, mut weight) = (1.0 - f64::from(histogram[RANK_BITS + 1]) / total, 1.0);
    let tau = match root {
        0.0 | 1.0 => 0.0,
        _ => {
            sum_series(1.0 - root, || {
                (root, weight) = (root.sqrt(), weight / 2.0);
                -(1.0 - root) * (1.0 - root) * weight
            }) / 3.0
        }
    };
    let (mut power, mut weight) = (f64::from(histogram[0]) / total, 0.5);
    if power == 1.0 {
        return 0;
    }
    let sigma = sum_series(power, || {
        (power, weight) = (power * power, weight * 2.0);
        power * weight
    });
    let sum =
        histogram[1..=RANK_BITS].iter().rev().fold(total * tau, |sum, &count| (sum + f64::from(count)) / 2.0);
    ((0.5 / std::f64::consts::LN_2 * total * total / (sum + total * sigma)).round() as i64).cast_unsigned()
}

pub(crate) fn execute_pfadd(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let header = get_counter(context, arguments[1])?;
    let updates: Vec<_> = arguments[2..].iter().map(|element| locate_element(element)).collect();
    // Most additions to a large counter change nothing, which needs no pass over it.
    let dense_groups =
        header.filter(|&header| is_dense(header)).map(|header| header.value[HEADER_BYTES..].as_chunks().0);
    let is_unchanged = dense_groups.is_some_and(|groups| {
        updates.iter().all(|&(index, value)| unpack_registers(groups[index / 4])[index % 4] >= value)
    });
    let mut is_changed = header.is_none();
    if !is_unchanged {
        let mut registers = [0; REGISTER_COUNT];
        header.map(|header| merge_registers(context, &mut registers, header)).transpose()?;
        for (index, value) in updates {
            is_changed |= value > registers[index];
            registers[index] = value.max(registers[index]);
        }
        if is_changed {
            context.view.charge_work(WORK_UNITS_PER_PASS)?;
            update_value(context, arguments[1], header, &encode_counter(&registers, dense_groups.is_some()));
        }
    }
    context.reply.write_integer(is_changed.into());
    Ok(())
}

/// Returns the union of the counters in `keys`, and whether any of them is dense.
fn merge_counters(context: &Context<'_>, keys: &[&[u8]]) -> Result<(Registers, bool)> {
    let (mut registers, mut has_dense_counter) = ([0; REGISTER_COUNT], false);
    for key in keys {
        if let Some(header) = get_counter(context, key)? {
            merge_registers(context, &mut registers, header)?;
            has_dense_counter |= is_dense(header);
        }
    }
    Ok((registers, has_dense_counter))
}

/// It is a read, so it neither uses nor updates the cached count.
pub(crate) fn execute_pfcount(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let (registers, _) = merge_counters(context, &arguments[1..])?;
    context.reply.write_unsigned(estimate_count(&registers));
    Ok(())
}

pub(crate) fn execute_pfmerge(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let (registers, has_dense_counter) = merge_counters(context, &arguments[1..])?;
    context.view.charge_work(WORK_UNITS_PER_PASS)?;
    update_value(
        context,
        arguments[1],
        get_counter(context, arguments[1])?,
        &encode_counter(&registers, has_dense_counter),
    );
    context.reply.write_ok();
    Ok(())
}
