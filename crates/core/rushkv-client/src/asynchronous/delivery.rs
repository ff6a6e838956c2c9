//! The decision about popped items that have reached this process.

use std::sync::Arc;

use rushkv_commands::{ItemReturn, Pop, PopSource};
use rushkv_types::{Slot, Version};

use super::client::RawResponse;
use super::driver::{Driver, TurnTask};

/// The items of a blocking pop that the caller must pass on. Dropping it puts them back.
pub struct Delivery {
    driver: Arc<Driver>,
    /// Keeps the client running if every handle is dropped.
    _turn_task: Arc<TurnTask>,
    /// `None` after a decision.
    item_return: Option<ItemReturn>,
}

impl Delivery {
    /// Returns `None` unless the `response` to a pop from `source` in `slot` has items.
    pub(super) fn from_response(
        (driver, turn_task): (&Arc<Driver>, &Arc<TurnTask>),
        (source, slot): (PopSource, Slot),
        response: &RawResponse,
    ) -> Option<Self> {
        let version = Version(response.version);
        let has_receipt = driver.lock_core().take_receipt(slot, version);
        let item_return = Some(Pop { source, has_receipt }.build_return(&response.bytes, version)?);
        Some(Self { driver: driver.clone(), _turn_task: turn_task.clone(), item_return })
    }

    /// States that the consumer has the items.
    pub fn confirm_items(mut self) {
        if let Some(receipt) = self.item_return.take().and_then(|item_return| item_return.get_receipt_id()) {
            self.driver.decide_pop(|core| core.confirm_delivery(&receipt));
        }
    }

    /// States that the consumer may or may not have the items. They become a dead letter if the pop has a receipt.
    pub fn abandon_items(mut self) {
        self.item_return = None;
    }
}

impl Drop for Delivery {
    fn drop(&mut self) {
        if let Some(item_return) = self.item_return.take() {
            self.driver.decide_pop(|core| core.return_items(item_return));
        }
    }
}
