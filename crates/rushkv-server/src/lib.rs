//! Storage server state machine: client connections and request execution.

mod users;

pub use users::{DEFAULT_USER_NAME, InvalidPasswordHash, PasswordHash, SALT_BYTES, User, UserRole};
