//! The checks of a connection's identity against commands and keys.

use rushkv_commands::Command;
use rushkv_commands::publications::{CHANNEL_PERMISSION_ERROR, is_channel_permitted};
use rushkv_session::{NOT_AUTHENTICATED_ERROR, needs_authentication};
use rushkv_types::driver::ConnectionId;

use crate::frontend::connection::Identity;
use crate::frontend::local::CommandResult;
use crate::{DEFAULT_USER_NAME, Server, User, UserRole};

impl Server {
    /// Returns the identity of a new connection.
    pub(crate) fn get_initial_identity(&self) -> Identity {
        if self.settings.users.is_empty() { Identity::Unrestricted } else { Identity::Unauthenticated }
    }

    /// Returns the identity of the connection `id`. A closed connection is unauthenticated.
    pub(crate) fn get_identity(&self, id: ConnectionId) -> Identity {
        self.clients.get_connection(id).map(|connection| connection.identity).unwrap_or_default()
    }

    pub(crate) fn get_user_name(&self, identity: Identity) -> &str {
        match identity {
            Identity::Unauthenticated => "",
            Identity::Unrestricted => DEFAULT_USER_NAME,
            Identity::User(index) => &self.settings.users[index].name,
        }
    }

    /// Returns the user whose restrictions apply, or `None` if there are no restrictions.
    #[inline]
    pub(crate) fn get_user(&self, identity: Identity) -> CommandResult<Option<&User>> {
        match identity {
            Identity::Unauthenticated => Err(NOT_AUTHENTICATED_ERROR.into()),
            Identity::Unrestricted => Ok(None),
            Identity::User(index) => Ok(Some(&self.settings.users[index])),
        }
    }

    /// Returns an error that names `command_name` unless `identity` has at least `role`.
    pub(crate) fn check_role(&self, identity: Identity, role: UserRole, command_name: &str) -> CommandResult {
        self.get_user(identity)?.map_or(Ok(()), |user| user.check_role(role, command_name))
    }

    /// Returns an error unless `identity` may access `key`.
    #[inline]
    pub(crate) fn check_key(&self, identity: Identity, key: &[u8]) -> CommandResult {
        self.get_user(identity)?.map_or(Ok(()), |user| user.check_key(key))
    }

    /// Returns the prefixes of the keys and channels that the authenticated `identity` may use. None permit all.
    pub(crate) fn get_key_prefixes(&self, identity: Identity) -> &[String] {
        self.get_user(identity).ok().flatten().map_or(&[], |user| &user.key_prefixes)
    }

    /// Returns whether the user of the connection `id` has key prefixes.
    pub(crate) fn has_key_prefixes(&self, id: ConnectionId) -> bool {
        matches!(self.get_user(self.get_identity(id)), Ok(Some(user)) if !user.key_prefixes.is_empty())
    }

    /// Returns an error unless `identity` may run `command` on all of its keys.
    #[inline]
    pub(crate) fn check_command(&self, identity: Identity, command: Command<'_>) -> CommandResult {
        match identity {
            Identity::Unauthenticated if needs_authentication(command) => Err(NOT_AUTHENTICATED_ERROR.into()),
            Identity::Unauthenticated | Identity::Unrestricted => Ok(()),
            Identity::User(index) => self.settings.users[index].check_command(command),
        }
    }
}

impl User {
    /// A user with key prefixes is never an admin, because admin commands reveal or change all keys.
    fn check_role(&self, role: UserRole, command_name: &str) -> CommandResult {
        if self.role < role || (role == UserRole::Admin && !self.key_prefixes.is_empty()) {
            let name = &self.name;
            return Err(
                format!("NOPERM User {name} has no permissions to run the '{command_name}' command").into()
            );
        }
        Ok(())
    }

    #[inline]
    fn check_key(&self, key: &[u8]) -> CommandResult {
        if self.can_access_key(key) { Ok(()) } else { Err("NOPERM No permissions to access a key".into()) }
    }

    /// Returns an error unless the user may run `command` on all of its keys.
    #[inline]
    pub(crate) fn check_command(&self, command: Command<'_>) -> CommandResult {
        if !needs_authentication(command) {
            return Ok(());
        }
        let role = match command.spec {
            _ if command.needs_admin_role() => UserRole::Admin,
            spec if spec.is_write() => UserRole::ReadWrite,
            _ => UserRole::ReadOnly,
        };
        self.check_role(role, command.spec.name)?;
        if !command.iter_channels().all(|channel| is_channel_permitted(&self.key_prefixes, channel)) {
            return Err(CHANNEL_PERMISSION_ERROR.into());
        }
        command.get_keys().iter().try_for_each(|key| self.check_key(key))
    }
}
