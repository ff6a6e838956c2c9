//! `rushkv credentials`: generates the secrets of a cluster. Secrets go only to files that other accounts
//! cannot read.
//!
//! ```text
//! DIR/node/           for every server and manager: ca.pem, node.pem, node.key, peer.secret, users.toml
//! DIR/clients/NAME/   for one user's clients: username, password, ca.pem
//! ```

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::Write;
use std::num::NonZero;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use clap::builder::NonEmptyStringValueParser;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use rushkv_runtime::generate_random_bytes;
use rushkv_runtime::security::{
    AUTHORITY_FILE, CERTIFICATE_FILE, NODE_CERTIFICATE_NAME, PEER_SECRET_FILE, PRIVATE_KEY_FILE,
};
use rushkv_server::{DEFAULT_USER_NAME, PasswordHash, User, UserRole};
use serde::{Deserialize, Serialize};

const USERS_FILE: &str = "users.toml";
const USERS_FILE_VERSION: u32 = 1;
const ADMIN_USER_NAME: &str = "admin";

/// The subcommands of `rushkv credentials`.
#[derive(clap::Subcommand)]
pub enum CredentialsCommand {
    /// Creates certificates, the peer secret, and the users `admin` and `default` (read-write).
    Create {
        /// The output directory. It must not hold credentials yet.
        directory: PathBuf,
        /// Host names, wildcards and IP addresses that stock clients verify in the node certificate.
        #[arg(long, value_name = "NAME,...", value_delimiter = ',', default_value = "localhost,127.0.0.1")]
        names: Vec<String>,
        /// Create no certificates, for nodes that run with --plaintext.
        #[arg(long)]
        plaintext: bool,
    },
    /// Adds a user with a random password. Servers read the users when they start.
    AddUser {
        /// The directory made by `create`.
        directory: PathBuf,
        /// The user name.
        #[arg(value_parser = parse_user_name)]
        name: String,
        /// read-only, read-write or admin.
        #[arg(long, value_parser = parse_role)]
        role: UserRole,
        /// Limits the user to keys with this prefix. May be repeated.
        #[arg(long = "key-prefix", value_name = "PREFIX", value_parser = NonEmptyStringValueParser::new())]
        key_prefixes: Vec<String>,
        #[command(flatten)]
        limits: Limits,
    },
    /// Replaces the limits of a user. One that is not given ends. Servers apply them when they reload the users.
    SetLimits {
        /// The directory made by `create`.
        directory: PathBuf,
        /// The user name.
        name: String,
        #[command(flatten)]
        limits: Limits,
    },
}

/// The limits of a user on each server.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct Limits {
    /// The most commands per second of the user on each server.
    #[arg(long, value_name = "N")]
    max_commands_per_second: Option<NonZero<u64>>,
    /// The most bytes of requests and replies per second of the user on each server.
    #[arg(long, value_name = "SIZE", value_parser = parse_byte_rate)]
    max_bytes_per_second: Option<NonZero<u64>>,
}

fn parse_byte_rate(text: &str) -> Result<NonZero<u64>, String> {
    let size = rushkv_cli_support::size::parse_size_per_second(text)?;
    NonZero::new(size).ok_or_else(|| "the size is 0, expected at least 1 byte".to_owned())
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct UsersFile {
    version: u32,
    users: Vec<User>,
}

fn parse_user_name(name: &str) -> Result<String, &'static str> {
    let is_valid =
        !name.is_empty() && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
    is_valid.then(|| name.to_owned()).ok_or("expected only letters, digits, '-' and '_'")
}

fn parse_role(role: &str) -> Result<UserRole, serde_json::Error> {
    serde_json::from_value(role.into())
}

/// Returns the directory that nodes receive as `--credentials`.
pub fn get_node_directory(directory: &Path) -> PathBuf {
    directory.join("node")
}

fn get_client_directory(directory: &Path, user_name: &str) -> PathBuf {
    directory.join("clients").join(user_name)
}

/// Returns the client directory of the user `admin`.
pub fn get_admin_directory(directory: &Path) -> PathBuf {
    get_client_directory(directory, ADMIN_USER_NAME)
}

/// Runs a `rushkv credentials` subcommand.
pub fn run_credentials(command: CredentialsCommand) -> anyhow::Result<()> {
    match command {
        CredentialsCommand::Create { directory, names, plaintext } => {
            create_private_directory(&directory)
                .with_context(|| format!("cannot create {}", directory.display()))?;
            let (_lock, node_directory) = (lock_directory(&directory)?, get_node_directory(&directory));
            ensure!(!node_directory.exists(), "{} already exists", node_directory.display());
            if !plaintext {
                write_certificates(&node_directory, names)?;
            }
            write_private_file(&node_directory, PEER_SECRET_FILE, &generate_secret())?;
            println!("servers and managers: --credentials {}", node_directory.display());
            let mut users = Vec::new();
            add_user(
                &directory,
                &mut users,
                ADMIN_USER_NAME,
                UserRole::Admin,
                Vec::new(),
                Limits::default(),
            )?;
            add_user(
                &directory,
                &mut users,
                DEFAULT_USER_NAME,
                UserRole::ReadWrite,
                Vec::new(),
                Limits::default(),
            )
        }
        CredentialsCommand::AddUser { directory, name, role, key_prefixes, limits } => {
            let _lock = lock_directory(&directory)?;
            add_user(
                &directory,
                &mut read_users(&get_node_directory(&directory))?,
                &name,
                role,
                key_prefixes,
                limits,
            )
        }
        CredentialsCommand::SetLimits { directory, name, limits } => {
            let _lock = lock_directory(&directory)?;
            let mut users = read_users(&get_node_directory(&directory))?;
            let user = users
                .iter_mut()
                .find(|user| user.name == name)
                .with_context(|| format!("user {name} does not exist"))?;
            (user.max_commands_per_second, user.max_bytes_per_second) =
                (limits.max_commands_per_second, limits.max_bytes_per_second);
            write_users(&directory, users)
        }
    }
}

/// Waits until no other command changes the credentials in `directory`. Dropping the file releases the lock.
fn lock_directory(directory: &Path) -> anyhow::Result<File> {
    File::open(directory)
        .and_then(|file| file.lock().map(|()| file))
        .with_context(|| format!("cannot lock {}", directory.display()))
}

fn create_private_directory(directory: &Path) -> std::io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(directory)
}

fn generate_secret() -> String {
    hex::encode(generate_random_bytes::<32>())
}

/// Atomically writes a file that only its owner can read.
fn write_private_file(directory: &Path, name: &str, text: &str) -> anyhow::Result<()> {
    let (path, temporary_path) = (directory.join(name), directory.join(format!("{name}.tmp")));
    let write_file = || {
        create_private_directory(directory)?;
        let mut file =
            OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&temporary_path)?;
        writeln!(file, "{}", text.trim_end())?;
        file.sync_all()?;
        fs::rename(&temporary_path, &path)?;
        File::open(directory)?.sync_all()
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}

/// Writes a new authority's certificate, and one node certificate with its key. The authority's key is
/// discarded, so nothing else can ever be signed with it.
fn write_certificates(node_directory: &Path, mut names: Vec<String>) -> anyhow::Result<()> {
    let mut authority = CertificateParams::default();
    authority.distinguished_name.push(DnType::CommonName, "RushKV cluster authority");
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let authority_key = KeyPair::generate()?;
    let authority_certificate = authority.self_signed(&authority_key)?;

    names.push(NODE_CERTIFICATE_NAME.to_owned());
    let mut node = CertificateParams::new(names).context("--names holds an invalid name")?;
    node.distinguished_name.push(DnType::CommonName, NODE_CERTIFICATE_NAME);
    node.use_authority_key_identifier_extension = true;
    node.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    node.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    let node_key = KeyPair::generate()?;
    let node_certificate = node.signed_by(&node_key, &Issuer::new(authority, authority_key))?;

    write_private_file(node_directory, AUTHORITY_FILE, &authority_certificate.pem())?;
    write_private_file(node_directory, CERTIFICATE_FILE, &node_certificate.pem())?;
    write_private_file(node_directory, PRIVATE_KEY_FILE, &node_key.serialize_pem())
}

fn add_user(
    directory: &Path,
    users: &mut Vec<User>,
    name: &str,
    role: UserRole,
    key_prefixes: Vec<String>,
    Limits { max_commands_per_second, max_bytes_per_second }: Limits,
) -> anyhow::Result<()> {
    ensure!(users.iter().all(|user| user.name != name), "user {name} already exists");
    let (node_directory, client_directory) =
        (get_node_directory(directory), get_client_directory(directory, name));
    let password = generate_secret();
    write_private_file(&client_directory, "username", name)?;
    write_private_file(&client_directory, "password", &password)?;
    if node_directory.join(AUTHORITY_FILE).try_exists()? {
        write_private_file(
            &client_directory,
            AUTHORITY_FILE,
            &rushkv_system::read_text_file(&node_directory.join(AUTHORITY_FILE))?,
        )?;
    }
    let password_hash = PasswordHash::new(password.as_bytes(), generate_random_bytes());
    users.push(User {
        name: name.to_owned(),
        password_hash,
        role,
        key_prefixes,
        max_commands_per_second,
        max_bytes_per_second,
    });
    write_users(directory, users.clone())?;
    println!("user {name}: --credentials {}", client_directory.display());
    Ok(())
}

fn write_users(directory: &Path, users: Vec<User>) -> anyhow::Result<()> {
    let file = UsersFile { version: USERS_FILE_VERSION, users };
    write_private_file(&get_node_directory(directory), USERS_FILE, &toml::to_string(&file)?)
}

/// Reads the users of a node directory. An empty list is an error, since it would disable authentication.
pub fn read_users(node_directory: &Path) -> anyhow::Result<Vec<User>> {
    let path = node_directory.join(USERS_FILE);
    let parse_file = || {
        let text = rushkv_system::read_text_file(&path)?;
        // The parser's own error text quotes the line, which may hold a secret.
        let file: UsersFile = toml::from_str(&text).map_err(|error| {
            let offset = error.span().map_or(0, |span| span.start);
            anyhow!(
                "line {}: {}",
                text.bytes().take(offset).filter(|&byte| byte == b'\n').count() + 1,
                error.message()
            )
        })?;
        ensure!(
            file.version == USERS_FILE_VERSION,
            "version is {}, expected {USERS_FILE_VERSION}",
            file.version
        );
        ensure!(!file.users.is_empty(), "it lists no users");
        let mut names = BTreeSet::new();
        for User { name, .. } in &file.users {
            ensure!(names.insert(name), "it lists the user {name} twice");
        }
        Ok(file.users)
    };
    parse_file().with_context(|| format!("cannot load {}", path.display()))
}
