//! `RANDOMKEY`, as a few steps of a key scan. A cursor is a slot times 2^32, plus a position within that slot.

use std::ops::ControlFlow::{self, Break, Continue};

use rushkv_types::{Random, SLOT_COUNT, compute_slot};

/// The `COUNT` of each step.
pub const RANDOM_KEY_PAGE_SIZE: &[u8] = b"32";

/// Draws a key from the first page after a random slot, and then another from a random position in that key's slot.
/// Without the second draw, only the first keys of a hash tag could be chosen. A slot that ends within the page needs none.
pub struct RandomKeySearch {
    random: Random,
    start_cursor: u64,
    has_wrapped: bool,
    first_choice: Option<Vec<u8>>,
}

impl RandomKeySearch {
    /// Returns a search, and the cursor of its first step.
    pub fn start(seed: u64) -> (Self, u64) {
        let mut random = Random::new(seed);
        let start_cursor = random.draw_below(SLOT_COUNT.into()) << 32;
        (Self { random, start_cursor, has_wrapped: false, first_choice: None }, start_cursor)
    }

    /// Takes the result of a step, whose `next_cursor` is 0 after the last slot. Returns the cursor of the next step,
    /// or the reply.
    pub fn add_page(&mut self, keys: &[&[u8]], next_cursor: u64) -> ControlFlow<Option<Vec<u8>>, u64> {
        let slot = self.first_choice.as_deref().map(compute_slot);
        let keys: Vec<_> =
            keys.iter().filter(|key| slot.is_none_or(|slot| compute_slot(key) == slot)).collect();
        let choice =
            keys.get(self.random.draw_below(keys.len().max(1) as u64) as usize).map(|key| key.to_vec());
        match (self.first_choice.take(), choice) {
            (Some(first_choice), choice) => Break(choice.or(Some(first_choice))),
            (None, Some(choice)) if next_cursor == 0 || next_cursor >> 32 > compute_slot(&choice).into() => {
                Break(Some(choice))
            }
            (None, Some(choice)) => {
                let slot = compute_slot(self.first_choice.insert(choice));
                Continue(u64::from(slot) << 32 | self.random.draw_below(1 << 32))
            }
            (None, None) if self.has_wrapped && (next_cursor == 0 || next_cursor >= self.start_cursor) => {
                Break(None)
            }
            (None, None) => {
                self.has_wrapped |= next_cursor == 0;
                Continue(next_cursor)
            }
        }
    }
}
