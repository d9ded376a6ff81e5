//! Living on a real disk that others share: claiming room on it, freeing space gently, and judging its errors.

pub mod claim;
pub mod deleter;
mod room;
pub mod sectors;
