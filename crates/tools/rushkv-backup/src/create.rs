//! `admin backup`: reads one engine snapshot per partition through `RKV.EXPORT`.

use std::fs::{DirBuilder, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, anyhow, bail, ensure};
use ring::digest;
use rushkv_cli_support::admin_client::AdminClient;
use rushkv_client::{ClientConfig, parse_moved_error};
use rushkv_resp::Reply;
use rushkv_types::standby::Referral;
use rushkv_types::{PartitionId, Version};

use super::format::{FORMAT_VERSION, Manifest, PartitionRecord, build_partition_path};
use super::workers::Workers;
use super::{BackupOptions, print_summary};

/// How long a partition may be unavailable.
pub(super) const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// A server closes an export after 60 s without a request, which a low `--max-rate` can exceed.
const TOUCH_INTERVAL: Duration = Duration::from_secs(5);
/// How often the transfer of one partition may be interrupted.
const MAX_ATTEMPT_COUNT: usize = 10;

/// Writes a backup of the cluster to a new or empty directory.
pub async fn create_backup(
    client: &AdminClient,
    options: &BackupOptions,
    is_json: bool,
) -> anyhow::Result<()> {
    let directory = &options.directory;
    let started_at_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let status = client.fetch_status().await?;
    let partition_count = status.partitions.len() as u32;
    ensure!(partition_count > 0, "the cluster has no partitions yet");
    create_empty_directory(directory)?;

    let client = client.add_serving_servers(&status);
    let create_source = || Source::new(client.get_config().clone());
    let min_versions = Workers::new("reading versions", partition_count, &options.limits).map_partitions(
        create_source,
        async |source, partition| {
            let reply = source.execute_on_primary(&["RKV.EXPORT", "VERSION", &partition.to_string()]).await?;
            decode_unsigned(&reply)
        },
    )?;
    claim_directory(directory)?;
    let workers = Workers::new("backing up", partition_count, &options.limits);
    let partitions = workers.map_partitions(create_source, async |source, partition| {
        let path = build_partition_path(directory, partition);
        for _ in 0..MAX_ATTEMPT_COUNT {
            match source.save_partition(&workers, partition, Version(min_versions[partition]), &path).await? {
                Ok(record) => return Ok(record),
                Err(error) => eprintln!("restarting partition {partition}: {error:#}"),
            }
        }
        bail!("the transfer was interrupted {MAX_ATTEMPT_COUNT} times")
    })?;
    let key_versions = Workers::new("reading versions", partition_count, &options.limits).map_partitions(
        create_source,
        async |source, partition| match source
            .execute_on_primary(&["RKV.EXPORT", "KEY-VERSION", &partition.to_string()])
            .await
        {
            Err(error) if is_rejected_by_earlier_release(&error) => Ok(None),
            reply => Ok(Some(Version(decode_unsigned(&reply?)?))),
        },
    )?;
    let manifest = Manifest {
        format_version: FORMAT_VERSION,
        cluster: status.cluster,
        started_at_ms,
        ended_at_ms: Some(UNIX_EPOCH.elapsed()?.as_millis() as u64),
        max_key_version: key_versions.into_iter().collect::<Option<Vec<_>>>().into_iter().flatten().max(),
        partition_count,
        partitions,
    };
    manifest.write_to(directory).context("cannot write the manifest")?;
    print_summary("wrote", directory, &manifest, is_json)
}

/// Creates `directory` for this user only, or fails if it exists and is not empty.
pub(super) fn create_empty_directory(directory: &Path) -> anyhow::Result<()> {
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    ensure!(directory.read_dir()?.next().is_none(), "{} is not empty", directory.display());
    Ok(())
}

/// Creates the file of partition 0 in `directory`, which only one of several concurrent backups can do. A backup that
/// fails before this call leaves `directory` empty, so that it can be repeated.
pub(super) fn claim_directory(directory: &Path) -> anyhow::Result<()> {
    let path = build_partition_path(directory, PartitionId(0));
    match File::create_new(&path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {
            bail!("{} is not empty: another backup has written to it", directory.display())
        }
        result => result.map(drop).with_context(|| format!("cannot write {}", path.display())),
    }
}

/// One worker's connections to the cluster.
pub(super) struct Source {
    client: AdminClient,
    /// The server that answered last, or `None` after a failure.
    pub address: Option<String>,
}

impl Source {
    pub fn new(config: ClientConfig) -> Self {
        Self { client: AdminClient::new(config), address: None }
    }

    pub async fn execute_command(&mut self, arguments: &[&str]) -> std::io::Result<Reply<'static>> {
        let address = match self.address.take() {
            Some(address) => address,
            None => self.client.find_reachable_server().await?,
        };
        let reply = self.client.get_pool().execute_on_server(&address, arguments).await?;
        self.address = Some(address);
        Ok(reply)
    }

    /// Sends a command that names an export to the server that opened it. Another server may use the same id.
    async fn execute_on_export(&mut self, arguments: &[&str]) -> std::io::Result<Reply<'static>> {
        if self.address.is_none() {
            return Err(std::io::Error::other("the connection to the export's server has failed"));
        }
        self.execute_command(arguments).await
    }

    /// Repeats a command until its partition's primary accepts it. That server gets the next command.
    async fn execute_on_primary(&mut self, arguments: &[&str]) -> anyhow::Result<Reply<'static>> {
        let (deadline, mut delay) = (Instant::now() + RETRY_TIMEOUT, Duration::ZERO);
        loop {
            let error = match self.execute_command(arguments).await {
                Ok(Reply::Error(message)) => {
                    let error = anyhow!(String::from_utf8_lossy(&message).into_owned());
                    self.address = parse_moved_error(&message).map(|(_, address)| address.to_owned());
                    let is_inactive = Referral::parse_error(&error.to_string()).is_some();
                    ensure!(is_retryable_message(&message) && !is_inactive, error);
                    error
                }
                Ok(reply) => return Ok(reply),
                Err(error) if error.kind() == ErrorKind::PermissionDenied => bail!(error),
                Err(error) => error.into(),
            };
            ensure!(Instant::now() < deadline, "unavailable for {RETRY_TIMEOUT:?}: {error:#}");
            // The first redirect is the normal case.
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            delay = RETRY_INTERVAL;
        }
    }

    /// Replaces the file at `path` with one snapshot. The inner error is an interruption of the transfer.
    async fn save_partition(
        &mut self,
        workers: &Workers,
        partition: PartitionId,
        min_version: Version,
        path: &Path,
    ) -> anyhow::Result<anyhow::Result<PartitionRecord>> {
        let arguments = ["RKV.EXPORT", "OPEN", &partition.to_string(), &min_version.to_string()];
        let reply = self.execute_on_primary(&arguments).await?;
        self.save_export(workers, partition, &reply, min_version, path).await
    }

    /// Like [`Self::save_partition`], for the export that the last server has opened with `reply`.
    pub async fn save_export(
        &mut self,
        workers: &Workers,
        partition: PartitionId,
        reply: &Reply<'_>,
        min_version: Version,
        path: &Path,
    ) -> anyhow::Result<anyhow::Result<PartitionRecord>> {
        let describe_error = || format!("cannot write {}", path.display());
        let mut file = File::create(path).with_context(describe_error)?;
        let write_commands = async |commands: &[u8]| {
            file.write_all(commands).with_context(describe_error)?;
            workers.record_bytes(commands.len()).await
        };
        let record = self.receive_export(partition, reply, min_version, write_commands).await?;
        file.sync_all().with_context(describe_error)?;
        Ok(record)
    }

    /// Passes each chunk of the export that `reply` has opened to `consume`. The inner error is an interruption.
    pub async fn receive_export(
        &mut self,
        partition: PartitionId,
        reply: &Reply<'_>,
        min_version: Version,
        mut consume: impl AsyncFnMut(&[u8]) -> anyhow::Result<()>,
    ) -> anyhow::Result<anyhow::Result<PartitionRecord>> {
        let Some([id, version]) = reply.as_array() else { bail!("unexpected reply {reply:?}") };
        let (id, version) = (decode_unsigned(id)?.to_string(), Version(decode_unsigned(version)?));
        ensure!(
            version >= min_version,
            "the snapshot has version {version}, expected at least {min_version}"
        );
        let (mut hasher, mut size_bytes, mut chunk_index) = (digest::Context::new(&digest::SHA256), 0, 0);
        loop {
            let chunk = match self.read_chunk(&id, chunk_index).await? {
                Ok(chunk) => chunk,
                Err(error) => return Ok(Err(error)),
            };
            hasher.update(&chunk.commands);
            size_bytes += chunk.commands.len() as u64;
            chunk_index += 1;
            self.keep_export_open(&id, consume(&chunk.commands)).await?;
            if chunk.is_last {
                let (key_count, sha256) = (chunk.key_count, hex::encode(hasher.finish()));
                return Ok(Ok(PartitionRecord { id: partition, version, key_count, size_bytes, sha256 }));
            }
        }
    }

    /// Waits for `future`. If the export is lost meanwhile, the next read reports that.
    async fn keep_export_open<T>(&mut self, id: &str, future: impl Future<Output = T>) -> T {
        let mut future = std::pin::pin!(future);
        loop {
            match tokio::time::timeout(TOUCH_INTERVAL, &mut future).await {
                Ok(output) => return output,
                Err(_) => _ = self.execute_on_export(&["RKV.EXPORT", "TOUCH", id]).await,
            }
        }
    }

    /// The inner error is an interruption of the transfer.
    async fn read_chunk(&mut self, id: &str, chunk_index: u64) -> anyhow::Result<anyhow::Result<Chunk>> {
        let reply = self.execute_on_export(&["RKV.EXPORT", "READ", id, &chunk_index.to_string()]).await;
        if let Ok(Reply::Error(message)) = &reply {
            ensure!(is_retryable_message(message), "{}", String::from_utf8_lossy(message));
        }
        Ok(reply.map_err(Into::into).and_then(|reply| decode_chunk(&reply, chunk_index)))
    }
}

/// Returns whether `error` is the reply of a server that lacks a subcommand or an argument.
pub(super) fn is_rejected_by_earlier_release(error: &anyhow::Error) -> bool {
    ["unknown subcommand", "wrong number of arguments"].iter().any(|text| error.to_string().contains(text))
}

fn is_retryable_message(message: &[u8]) -> bool {
    rushkv_client::is_retryable_error(&[b"-", message].concat())
}

fn decode_chunk(reply: &Reply<'_>, chunk_index: u64) -> anyhow::Result<Chunk> {
    let Some([Reply::Bulk(commands), checksum, key_count, is_last]) = reply.as_array() else {
        bail!("{}", String::from_utf8_lossy(reply.as_error().unwrap_or(b"the chunk is malformed")))
    };
    let is_intact = decode_unsigned(checksum)? == u64::from(crc32c::crc32c(commands));
    ensure!(is_intact, "chunk {chunk_index} has a wrong checksum");
    let (key_count, is_last) = (decode_unsigned(key_count)?, decode_unsigned(is_last)? == 1);
    Ok(Chunk { commands: commands.to_vec(), key_count, is_last })
}

struct Chunk {
    commands: Vec<u8>,
    /// The keys in this and all earlier chunks.
    key_count: u64,
    is_last: bool,
}

pub(super) fn decode_unsigned(reply: &Reply<'_>) -> anyhow::Result<u64> {
    let value = reply.as_integer().and_then(|value| value.try_into().ok());
    value.with_context(|| format!("expected an unsigned integer, received {reply:?}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn export_is_not_read_from_another_server_after_a_failure() {
        let other_server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        other_server.set_nonblocking(true).unwrap();
        // A new source has no address, like one whose `TOUCH` has failed.
        let mut source = Source::new(ClientConfig::new(vec![other_server.local_addr().unwrap().to_string()]));
        assert!(source.read_chunk("1", 1).await.unwrap().is_err());
        assert_eq!(other_server.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
    }
}
