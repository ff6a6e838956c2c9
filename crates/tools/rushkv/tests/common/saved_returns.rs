//! The file in which release 0.4.0 has saved the items of a pop without a receipt.

use std::path::Path;

use rushkv_resp::encode_request;
use rushkv_types::frame::append_value;
use rushkv_types::{EntryId, Epoch, Version, compute_slot, get_partition};

/// Gives the stopped server in `data_directory` the only copy of `item` of the list `{q}`. No record shows its pop, so it
/// becomes a dead letter.
pub fn save_return(data_directory: &Path, partition_count: u32) {
    let (slot, mut command, mut body) = (compute_slot(b"{q}"), Vec::new(), Vec::new());
    encode_request(&mut command, &["RKV.RETURN", "{q}", "1", "LPUSH", "{q}", "item"]);
    let entry = EntryId { epoch: Epoch::FIRST, version: Version(1) };
    append_value(
        &mut body,
        &vec![(1_u64, get_partition(slot, partition_count), entry, false, slot, command)],
    );
    let bytes = [&crc32c::crc32c(&body).to_le_bytes()[..], &body].concat();
    std::fs::write(data_directory.join("log/item-returns-1"), bytes).unwrap();
}
