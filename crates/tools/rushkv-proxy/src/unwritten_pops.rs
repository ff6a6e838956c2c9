//! The items whose replies wait in the output of a connection. They return to their keys if the connection fails first.

use std::collections::VecDeque;

use rushkv_client::Client;
use rushkv_commands::ItemReturn;

/// Each pop with the offset at which its reply ends, oldest first.
#[derive(Default)]
pub struct UnwrittenPops(VecDeque<(u64, Client, ItemReturn)>);

impl UnwrittenPops {
    pub fn add_pop(&mut self, end_offset: u64, client: Client, item_return: ItemReturn) {
        self.0.push_back((end_offset, client, item_return));
    }

    /// Forgets the pops whose replies end at or before `written_offset`.
    #[inline]
    pub fn record_output(&mut self, written_offset: u64) {
        while self.0.pop_front_if(|(end_offset, ..)| *end_offset <= written_offset).is_some() {}
    }
}

impl Drop for UnwrittenPops {
    fn drop(&mut self) {
        self.0.drain(..).rev().for_each(|(_, client, item_return)| client.return_items(item_return));
    }
}
