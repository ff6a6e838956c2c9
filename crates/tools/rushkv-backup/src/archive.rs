//! Reads what an archive can restore.

use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use rushkv_archive::{
    ArchiveProgress, PartitionDirectory, PartitionListing, TimeRange, intersect_ranges, list_clusters,
};
use rushkv_object_store::ArchiveStore;
use rushkv_types::{ClusterId, PartitionId, WallTime};
use serde::Serialize;

use super::TransferLimits;
use super::workers::Workers;

/// The options that name an archive.
#[derive(clap::Args)]
pub struct ArchiveOptions {
    /// The archive: a directory, or s3://BUCKET/PREFIX.
    #[arg(long, value_name = "LOCATION", env = "RUSHKV_ARCHIVE")]
    archive: String,
    /// The TOML file with the keys and the endpoint of the bucket.
    #[arg(long, value_name = "FILE", env = "RUSHKV_ARCHIVE_CREDENTIALS")]
    archive_credentials: Option<PathBuf>,
    /// The id of the cluster that has written it. It is needed only if several have.
    #[arg(long, value_name = "ID")]
    source_cluster: Option<ClusterId>,
}

/// The objects of one cluster.
pub(super) struct Archive {
    pub store: ArchiveStore,
    pub cluster: ClusterId,
    pub progress: ArchiveProgress,
}

/// The result of [`inspect_archive`].
#[derive(Serialize)]
pub struct ArchiveStatus {
    /// The id of the source cluster.
    pub cluster: String,
    /// The stored size.
    pub size_bytes: u64,
    /// The first and the last time of each period that all partitions can restore.
    pub ranges: Vec<(WallTime, WallTime)>,
    /// The same for each partition.
    pub partitions: Vec<PartitionRanges>,
}

/// The restorable times of one partition.
#[derive(Serialize)]
pub struct PartitionRanges {
    /// The partition.
    pub id: PartitionId,
    /// The first and the last time of each period.
    pub ranges: Vec<(WallTime, WallTime)>,
}

impl Archive {
    pub fn open(options: &ArchiveOptions) -> anyhow::Result<Self> {
        let store = ArchiveStore::open(&options.archive, options.archive_credentials.as_deref(), false)?;
        let clusters: Vec<_> = list_clusters(&store)?.into_iter().collect();
        let cluster = match (options.source_cluster, &clusters[..]) {
            (Some(cluster), _) | (None, &[cluster]) => cluster,
            (None, []) => bail!("no cluster has written to {} yet", options.archive),
            (None, _) => bail!("{} has the clusters {clusters:?}; pass --source-cluster", options.archive),
        };
        ensure!(clusters.contains(&cluster), "{} has only the clusters {clusters:?}", options.archive);
        let (progress, errors) =
            ArchiveProgress::read_cluster(&store, cluster).context("cannot read the archive's progress")?;
        for error in errors {
            eprintln!("warning: {error}; the times that only this object dates are not restorable");
        }
        ensure!(progress.partition_count > 0, "{} has no intact progress object", options.archive);
        Ok(Self { store, cluster, progress })
    }

    pub fn list_partition(&self, partition: PartitionId) -> anyhow::Result<PartitionListing> {
        Ok(PartitionListing::read_all(&self.store, PartitionDirectory { cluster: self.cluster, partition })?)
    }
}

/// Lists the archive, and returns the times that it can restore. It needs no cluster, and reads no data.
pub fn inspect_archive(options: &ArchiveOptions, limits: &TransferLimits) -> anyhow::Result<ArchiveStatus> {
    let archive = Archive::open(options)?;
    let partitions = Workers::new("listing", archive.progress.partition_count, limits).map_partitions(
        || (),
        async |(), partition| {
            let listing = archive.list_partition(partition)?;
            Ok((partition, listing.list_ranges(&archive.progress), listing.get_byte_count()))
        },
    )?;
    let convert_ranges = |ranges: &[TimeRange]| ranges.iter().cloned().map(TimeRange::into_inner).collect();
    let ranges =
        partitions.iter().fold(vec![0..=WallTime::MAX], |ranges, each| intersect_ranges(&ranges, &each.1));
    Ok(ArchiveStatus {
        cluster: archive.cluster.to_string(),
        size_bytes: partitions.iter().map(|each| each.2).sum(),
        ranges: convert_ranges(&ranges),
        partitions: partitions
            .iter()
            .map(|(id, ranges, _)| PartitionRanges { id: *id, ranges: convert_ranges(ranges) })
            .collect(),
    })
}
