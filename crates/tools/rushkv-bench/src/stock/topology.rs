//! Decoding of `CLUSTER SLOTS`.

use std::ops::RangeInclusive;

use rushkv_resp::Reply;
use rushkv_types::SLOT_COUNT;

/// Returns each range of slots with its primary's address. `source_address` is the server that sent `reply`;
/// it owns every slot if it is not part of a cluster.
pub fn parse_topology(
    reply: &Reply<'_>,
    source_address: &str,
) -> Result<Vec<(RangeInclusive<usize>, String)>, String> {
    if let Some(message) = reply.as_error().map(String::from_utf8_lossy) {
        if message.contains("cluster support disabled") {
            return Ok(vec![(0..=SLOT_COUNT as usize - 1, source_address.to_owned())]);
        }
        return Err(message.into_owned());
    }
    let parse_slot = |slot: &Reply<'_>| {
        usize::try_from(slot.as_integer()?).ok().filter(|&slot| slot < SLOT_COUNT as usize)
    };
    let parse_range = |range: &Reply<'_>| {
        let [first_slot, last_slot, primary, ..] = range.as_array()? else { return None };
        let [host, port, ..] = primary.as_array()? else { return None };
        let host = match str::from_utf8(host.as_bytes()?).ok()? {
            "" => source_address.rsplit_once(':')?.0.to_owned(),
            host if host.contains(':') && !host.starts_with('[') => format!("[{host}]"),
            host => host.to_owned(),
        };
        Some((parse_slot(first_slot)?..=parse_slot(last_slot)?, format!("{host}:{}", port.as_integer()?)))
    };
    let ranges =
        reply.as_array().and_then(|ranges| ranges.iter().map(parse_range).collect::<Option<Vec<_>>>());
    ranges.ok_or_else(|| "malformed reply to CLUSTER SLOTS".to_owned())
}
