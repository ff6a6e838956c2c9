//! `admin superseded`: lists, exports and discards the replicas that servers keep outside their partitions' histories.

use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::time::{Instant, UNIX_EPOCH};

use anyhow::{Context, ensure};
use ring::digest::{SHA256, digest};
use rushkv_cli_support::admin_client::AdminClient;
use rushkv_cli_support::output::write_output;
use rushkv_manager::admin::SupersededStatus;
use rushkv_resp::Reply;
use rushkv_types::PartitionId;
use rushkv_types::superseded::SupersessionReason;

use super::BackupOptions;
use super::create::{
    RETRY_INTERVAL, RETRY_TIMEOUT, Source, claim_directory, create_empty_directory, decode_unsigned,
};
use super::format::{FORMAT_VERSION, Manifest, build_partition_path, visit_commands};
use super::workers::Workers;

/// Holds what the commands of an export cannot express.
const DETAILS_FILE: &str = "details.jsonl";

/// The subcommands of `admin superseded`.
#[derive(clap::Subcommand)]
pub enum SupersededAction {
    /// Lists the superseded replicas of all servers that the manager leader has heard. This is the default.
    List,
    /// Writes each superseded replica as a backup to DIRECTORY/ID.
    Export {
        /// The directory and the limits of the transfer.
        #[command(flatten)]
        options: BackupOptions,
        /// The replicas to export. The default is all.
        ids: Vec<String>,
    },
    /// Deletes superseded replicas for good.
    Discard {
        /// The replicas to delete.
        #[arg(required_unless_present = "exported", conflicts_with = "exported")]
        ids: Vec<String>,
        /// Deletes the replicas that have an intact export in this directory.
        #[arg(long, value_name = "DIRECTORY")]
        exported: Option<PathBuf>,
    },
}

/// Runs `admin superseded`, and prints the replicas that `action` has covered.
pub async fn run_superseded(
    client: &AdminClient,
    action: SupersededAction,
    is_json: bool,
) -> anyhow::Result<()> {
    let status = client.fetch_status().await?;
    let (verb, replicas) = match action {
        SupersededAction::List => ("found", status.superseded),
        SupersededAction::Export { options, ids } => {
            let replicas = select_replicas(status.superseded, &ids)?;
            export_replicas(client, &options, &status.cluster, &replicas)?;
            ("exported", replicas)
        }
        SupersededAction::Discard { ids, exported } => {
            let replicas = match exported {
                Some(directory) => select_exported_replicas(client, status.superseded, &directory).await?,
                None => select_replicas(status.superseded, &ids)?,
            };
            discard_replicas(client, &replicas).await?;
            ("discarded", replicas)
        }
    };
    write_output(&match is_json {
        true => serde_json::json!({ "superseded": replicas }).to_string(),
        false => format_replicas(verb, &replicas)?,
    })
}

/// Returns the elements of `replicas` with `ids`, or all if `ids` is empty.
fn select_replicas(
    mut replicas: Vec<SupersededStatus>,
    ids: &[String],
) -> anyhow::Result<Vec<SupersededStatus>> {
    for id in ids {
        ensure!(
            replicas.iter().any(|replica| replica.id == *id),
            "no server reports the superseded replica {id}"
        );
    }
    replicas.retain(|replica| ids.is_empty() || ids.contains(&replica.id));
    Ok(replicas)
}

/// Returns the elements of `replicas` that have a subdirectory in `directory`. Fails if one is incomplete, damaged,
/// or differs from what its server holds: ids and versions can repeat after a rollback of the server's disk.
async fn select_exported_replicas(
    client: &AdminClient,
    mut replicas: Vec<SupersededStatus>,
    directory: &Path,
) -> anyhow::Result<Vec<SupersededStatus>> {
    ensure!(directory.is_dir(), "{} is not a directory", directory.display());
    replicas.retain(|replica| directory.join(&replica.id).exists());
    let mut source = Source::new(client.get_config().clone());
    for replica in &replicas {
        let directory = directory.join(&replica.id);
        let manifest = Manifest::read_from(&directory)?;
        let expected = fetch_checksum(&mut source, "OPEN-SUPERSEDED", replica).await?;
        ensure!(
            matches!(&manifest.partitions[..], [record] if record.sha256 == expected),
            "{} is the export of another replica: {} on {} has other contents",
            directory.display(),
            replica.id,
            replica.server
        );
        visit_commands(&directory, &manifest.partitions[0], async |_, _| Ok(())).await?;
        let path = directory.join(DETAILS_FILE);
        let details = std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(
            hex::encode(digest(&SHA256, &details))
                == fetch_checksum(&mut source, "OPEN-DETAILS", replica).await?,
            "{} differs from the details of {} on {}",
            path.display(),
            replica.id,
            replica.server
        );
    }
    Ok(replicas)
}

/// Returns the SHA-256 of the export of `replica` that `subcommand` opens.
async fn fetch_checksum(
    source: &mut Source,
    subcommand: &str,
    replica: &SupersededStatus,
) -> anyhow::Result<String> {
    let reply = execute_subcommand(source, subcommand, replica).await?;
    Ok(source
        .receive_export(PartitionId::FIRST, &reply, replica.last_version, async |_| Ok(()))
        .await??
        .sha256)
}

/// Sends `RKV.EXPORT subcommand` for `replica` to its server.
async fn execute_subcommand(
    source: &mut Source,
    subcommand: &str,
    replica: &SupersededStatus,
) -> anyhow::Result<Reply<'static>> {
    let (store, replica_id) =
        replica.id.split_once('-').with_context(|| format!("the id {} is malformed", replica.id))?;
    source.address = Some(replica.server.clone());
    let reply = source.execute_command(&["RKV.EXPORT", subcommand, store, replica_id]).await;
    let reply = reply.with_context(|| format!("cannot reach {}", replica.server))?;
    let error = reply.as_error().map(String::from_utf8_lossy);
    ensure!(error.is_none(), "{}: {}", replica.server, error.unwrap_or_default());
    Ok(reply)
}

fn export_replicas(
    client: &AdminClient,
    options: &BackupOptions,
    cluster: &str,
    replicas: &[SupersededStatus],
) -> anyhow::Result<()> {
    let started_at_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64;
    // Each replica becomes a backup with one partition.
    let (workers, config) =
        (Workers::new("exporting", replicas.len() as u32, &options.limits), client.get_config());
    let export_replica = async |source: &mut Source, replica: &SupersededStatus| {
        let (directory, partition) = (options.directory.join(&replica.id), PartitionId::FIRST);
        create_empty_directory(&directory)?;
        let reply = execute_subcommand(source, "OPEN-SUPERSEDED", replica).await?;
        claim_directory(&directory)?;
        let path = build_partition_path(&directory, partition);
        let record = source.save_export(&workers, partition, &reply, replica.last_version, &path).await??;
        let (reply, path) =
            (execute_subcommand(source, "OPEN-DETAILS", replica).await?, directory.join(DETAILS_FILE));
        if source.save_export(&workers, partition, &reply, replica.last_version, &path).await??.size_bytes > 0
        {
            eprintln!("the commands of {} are incomplete; see {}", replica.id, path.display());
        }
        let manifest = Manifest {
            format_version: FORMAT_VERSION,
            cluster: cluster.to_owned(),
            started_at_ms,
            ended_at_ms: None,
            max_key_version: None,
            partition_count: 1,
            partitions: vec![record],
        };
        manifest.write_to(&directory).context("cannot write the manifest")
    };
    let results = workers.map_partitions(
        || Source::new(config.clone()),
        async |source, index| Ok(export_replica(source, &replicas[index.to_index()]).await),
    )?;
    let mut results = results.into_iter().zip(replicas);
    results.try_for_each(|(result, replica)| result.with_context(|| format!("cannot export {}", replica.id)))
}

async fn discard_replicas(client: &AdminClient, replicas: &[SupersededStatus]) -> anyhow::Result<()> {
    let (mut source, mut remaining) = (Source::new(client.get_config().clone()), Vec::from_iter(replicas));
    let deadline = Instant::now() + RETRY_TIMEOUT;
    loop {
        for replica in std::mem::take(&mut remaining) {
            let reply = execute_subcommand(&mut source, "DISCARD-SUPERSEDED", replica).await?;
            remaining.extend((decode_unsigned(&reply)? == 1).then_some(replica));
        }
        let Some(replica) = remaining.first() else { return Ok(()) };
        ensure!(
            Instant::now() < deadline,
            "{} has not deleted {} within {RETRY_TIMEOUT:?}",
            replica.server,
            replica.id
        );
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

fn format_replicas(verb: &str, replicas: &[SupersededStatus]) -> anyhow::Result<String> {
    let mut text = String::new();
    for SupersededStatus {
        id,
        server,
        partition,
        reason,
        log_start,
        last_version,
        last_epoch,
        is_unconfirmed,
    } in replicas
    {
        let is_unlisted = log_start.is_none() && *reason == SupersessionReason::LostCatalog;
        if is_unlisted {
            writeln!(text, "{id}: an unknown partition on {server}, possibly outdated keys (lost catalog)")?;
            continue;
        }
        let contents = match log_start {
            None if *reason == SupersessionReason::DamagedTable => "possibly outdated keys".to_owned(),
            None => "all data".to_owned(),
            Some(version) if *is_unconfirmed => format!("unconfirmed writes after version {version}"),
            Some(version) => format!("writes after version {version}"),
        };
        let reason = serde_json::to_value(reason)?.as_str().unwrap_or_default().replace('_', " ");
        writeln!(
            text,
            "{id}: partition {partition} on {server}, {contents} up to version {last_version} in epoch {last_epoch} ({reason})"
        )?;
    }
    write!(text, "{verb} {} superseded replicas", replicas.len())?;
    Ok(text)
}
