//! The native clients of one thread: one per user.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::time::{Duration, Instant};

use rushkv_cli_support::frontend::Frontend;
use rushkv_client::{Client, ClientConfig, ClientCounters, Connection, Credentials};
use rushkv_runtime::generate_random_bytes;
use rushkv_server::PasswordHash;
use rushkv_session::DEFAULT_USER_NAME;

use super::CommandResult;
use super::fan_out::FanOutLimiter;
use super::pubsub::Hubs;

/// A password that a server accepted is trusted for this long, so that logins rarely need a connection.
const VERIFICATION_LIFETIME: Duration = Duration::from_secs(10);

struct UserBackend {
    client: Client,
    password_hash: PasswordHash,
    verified_at: Instant,
}

/// A connection that has authenticated.
struct Login {
    user_name: String,
    client: Client,
    /// Whether the servers refused the credentials at the previous check.
    was_refused: bool,
}

/// Creates and shares native clients. It keeps an entry only for a user whom a server has accepted.
pub struct Backends {
    config: ClientConfig,
    default_client: Option<Client>,
    users: RefCell<BTreeMap<String, UserBackend>>,
    /// By connection id.
    logins: RefCell<BTreeMap<u64, Login>>,
    pub fan_out_limiter: FanOutLimiter,
    pub hubs: Hubs,
}

impl Backends {
    pub fn new(frontend: &Frontend) -> Self {
        let default_client =
            (!frontend.requires_authentication).then(|| Client::new(frontend.cluster.clone()));
        let (users, logins, fan_out_limiter, hubs) = Default::default();
        Self { config: frontend.cluster.clone(), default_client, users, logins, fan_out_limiter, hubs }
    }

    /// Records that the connection `id` acts through `client`, which [`Self::authenticate_user`] has returned.
    pub fn record_login(&self, id: u64, client: Client, user_name: &[u8]) {
        let user_name = String::from_utf8_lossy(user_name).into_owned();
        self.logins.borrow_mut().insert(id, Login { user_name, client, was_refused: false });
    }

    /// Returns the user as whom the authenticated connection `id` acts.
    pub fn get_user_name(&self, id: u64) -> String {
        match (self.logins.borrow().get(&id), &self.config.settings.credentials) {
            (Some(login), _) => login.user_name.clone(),
            (None, Some(credentials)) => credentials.user.clone(),
            (None, None) => DEFAULT_USER_NAME.to_owned(),
        }
    }

    pub fn remove_login(&self, id: u64) {
        self.logins.borrow_mut().remove(&id);
    }

    /// Forgets the passwords that the servers refuse. Returns the connections whose credentials they also refused at
    /// the previous check; a new client may reach a server with outdated users first.
    pub fn check_credentials(&self) -> Vec<u64> {
        self.users.borrow_mut().retain(|_, backend| !backend.client.are_credentials_refused());
        let mut logins = self.logins.borrow_mut();
        let check_login = |(&id, login): (&u64, &mut Login)| {
            let is_refused = login.client.are_credentials_refused();
            (std::mem::replace(&mut login.was_refused, is_refused) && is_refused).then_some(id)
        };
        logins.iter_mut().filter_map(check_login).collect()
    }

    /// Returns the client of connections that have not authenticated, or `None` if they may do nothing.
    pub fn get_default_client(&self) -> Option<Client> {
        self.default_client.clone()
    }

    /// Returns the client that acts as `user`, if the cluster accepts `password`.
    pub async fn authenticate_user(&self, user: &[u8], password: &[u8]) -> CommandResult<Client> {
        let (user, password) = (String::from_utf8_lossy(user), String::from_utf8_lossy(password));
        if let Some((client, verified_at)) = self.find_client(&user, &password)
            && verified_at.elapsed() < VERIFICATION_LIFETIME
        {
            return Ok(client);
        }
        let mut config = self.config.clone();
        config.settings.credentials =
            Some(Credentials { user: user.to_string(), password: password.to_string() });
        let result = Connection::open_any(&config).await;
        let known_client = self.find_client(&user, &password).map(|(client, _)| client);
        match result {
            Ok(_) => {
                let client = known_client.unwrap_or_else(|| Client::new(config));
                let password_hash = PasswordHash::new(password.as_bytes(), generate_random_bytes());
                let backend =
                    UserBackend { client: client.clone(), password_hash, verified_at: Instant::now() };
                self.users.borrow_mut().insert(user.into_owned(), backend);
                Ok(client)
            }
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                if known_client.is_some() {
                    self.users.borrow_mut().remove(&*user);
                }
                Err(error.to_string().into())
            }
            // No server answers, so the commands of a known user wait like those of its other connections.
            Err(error) => {
                known_client.ok_or_else(|| format!("TRYAGAIN cannot verify the password: {error}").into())
            }
        }
    }

    /// Returns all current clients.
    pub fn list_clients(&self) -> Vec<Client> {
        let users = self.users.borrow();
        users.values().map(|backend| &backend.client).chain(&self.default_client).cloned().collect()
    }

    /// Returns the counters of all current clients.
    pub fn list_counters(&self) -> Vec<ClientCounters> {
        self.list_clients().iter().map(Client::get_counters).collect()
    }

    fn find_client(&self, user: &str, password: &str) -> Option<(Client, Instant)> {
        let users = self.users.borrow();
        let backend =
            users.get(user).filter(|backend| backend.password_hash.verify_password(password.as_bytes()))?;
        Some((backend.client.clone(), backend.verified_at))
    }
}
