//! How much one transaction of a long scan asks for.

/// A page may take longer to read than its version lives, and would then be retried for ever. So each
/// retry asks for half as much, and each success for a quarter more: a page that fails wastes a whole window.
pub struct PageSize {
    bytes_max: usize,
    /// For the next attempt, as if the one under way had failed.
    next_bytes: usize,
}

impl PageSize {
    pub fn new(bytes_max: usize) -> Self {
        Self { bytes_max, next_bytes: bytes_max }
    }

    pub fn for_attempt(&mut self) -> usize {
        let bytes = self.next_bytes;
        self.next_bytes = bytes.div_ceil(2);
        bytes
    }

    pub fn on_success(&mut self) {
        self.next_bytes = self.bytes_max.min((5 * self.next_bytes).div_ceil(2));
    }
}
