//! Reads a large payload in parts, so that no call outlasts its timeout on a slow link, and no server buffers all of it.

use rushkv_types::standby::{TransferData, UploadId};
use rushkv_types::{Duration, Instant};

/// A download that receives nothing for this long is dropped, which releases its memory.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// The start of the payload that a server returns for one read.
pub(crate) struct Download {
    id: UploadId,
    /// The size in that read. Another size could give another payload.
    pub read_bytes: u32,
    bytes: Vec<u8>,
    advanced_at: Instant,
}

impl Download {
    pub fn get_total_bytes(&self) -> u64 {
        self.id.1
    }

    pub fn get_offset(&self) -> u64 {
        self.bytes.len() as u64
    }

    pub fn is_idle(&self, now: Instant) -> bool {
        now - self.advanced_at >= IDLE_TIMEOUT
    }

    /// Adds the part in `data` of the payload `id`, which was requested at the offset of `download`, or at 0 without one. Returns
    /// `data` with the whole payload after the last part.
    pub fn add_part(
        download: &mut Option<Self>,
        (id, read_bytes): (UploadId, u32),
        mut data: TransferData,
        now: Instant,
    ) -> Option<TransferData> {
        let part = data.get_payload_mut()?;
        let mut current = match download.take() {
            Some(current) if current.id == id => current,
            Some(_) => return None,
            None => Self { id, read_bytes, bytes: Vec::new(), advanced_at: now },
        };
        current.bytes.extend_from_slice(part);
        if current.get_offset() < id.1 {
            *download = Some(Self { advanced_at: now, ..current });
            return None;
        }
        *part = current.bytes.into();
        Some(data)
    }
}
