//! Reuses the allocations of requests that wait for a millisecond or two.

/// Covers the requests that one busy turn releases.
const MAX_POOLED_COUNT: usize = 256;

/// A stack of unused boxes. The latest ones are still in the processor's cache, unlike the blocks that the allocator would return.
pub(crate) struct BoxPool<T>(Vec<Box<T>>);

impl<T> Default for BoxPool<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> BoxPool<T> {
    /// Returns a box with the result of `create_value`, which may take the buffers of the value that it replaces.
    #[inline]
    pub(crate) fn create_box(&mut self, create_value: impl FnOnce(Option<&mut T>) -> T) -> Box<T> {
        let Some(mut value) = self.0.pop() else { return Box::new(create_value(None)) };
        *value = create_value(Some(&mut value));
        value
    }

    /// Keeps `value`, which must own no large allocation, until its box is reused.
    #[inline]
    pub(crate) fn recycle_box(&mut self, value: Box<T>) {
        if self.0.len() < MAX_POOLED_COUNT {
            self.0.push(value);
        }
    }
}
