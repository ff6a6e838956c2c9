//! The groups of writes that are paced separately for a learner, so that a write waits only for those of a similar size.

/// The requests of the smallest class are shorter than this.
const MIN_CLASS_BYTES: usize = 256;

/// A range of request sizes. The bound of each is four times that of the previous one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SizeClass(u8);

impl SizeClass {
    pub(crate) const COUNT: usize = 7;
    /// The class of requests from 256 KiB on, and of writes of several entries.
    pub const LARGEST: Self = Self(Self::COUNT as u8 - 1);

    /// Returns the class of a request of `byte_count` bytes.
    #[inline]
    pub fn from_request_bytes(byte_count: usize) -> Self {
        let index = (byte_count / MIN_CLASS_BYTES).checked_ilog2().map_or(0, |exponent| exponent / 2 + 1);
        Self(index as u8).min(Self::LARGEST)
    }

    #[inline]
    pub(crate) fn to_index(self) -> usize {
        self.0.into()
    }
}
