//! `admin upgrade`, and the feature versions in `admin status`.

use std::time::Duration;

use anyhow::ensure;
use clap::Subcommand;
use rushkv_cli_support::progress::Progress;
use rushkv_manager::admin::{AdminReply, AdminRequest, ClusterStatus};
use rushkv_types::FeatureVersion;

use super::AdminClient;
use super::operations::print_reply;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The subcommands of `admin upgrade`.
#[derive(Subcommand)]
pub enum UpgradeAction {
    /// Enables the formats of this release, which all managers and servers must run. No rollback is possible afterwards.
    Finalize {
        /// Fails if a node has not stored the new version after this many seconds. The finalization then continues.
        #[arg(long, value_name = "SECONDS", default_value_t = 120)]
        timeout: u64,
    },
}

/// Starts a finalization, and waits until the new feature version is active.
pub async fn finalize_upgrade(
    client: &AdminClient,
    progress: &mut Progress,
    is_json: bool,
) -> anyhow::Result<()> {
    let mut has_started = false;
    loop {
        let line = match client.execute_request(&AdminRequest::FinalizeUpgrade).await {
            Ok(AdminReply::Pending { message }) => {
                has_started = true;
                message
            }
            Ok(reply) => {
                // A leader of the previous release has nothing to do.
                let (active, latest) = (client.fetch_status().await?.feature_version, FeatureVersion::LATEST);
                ensure!(
                    active >= latest,
                    "feature version {active} stays active, because the manager leader does not support version {latest}; \
                     upgrade all managers and servers first"
                );
                return print_reply(&reply, is_json);
            }
            Err(error) if has_started => format!("{error:#}"),
            Err(error) => return Err(error),
        };
        progress.report_line(line);
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Describes the active feature version, and how many nodes support a later one.
pub fn describe_versions(status: &ClusterStatus) -> String {
    let active = status.feature_version;
    let servers = status.servers.iter().filter(|server| !matches!(&*server.state, "replaced" | "removed"));
    let versions: Vec<_> = (status.managers.iter().map(|manager| manager.max_feature_version))
        .chain(servers.map(|server| server.max_feature_version))
        .collect();
    let latest = versions.iter().flatten().copied().fold(active, Ord::max);
    let upgraded_count = versions.iter().filter(|version| **version == Some(latest)).count();
    if status.prepared_feature_version > active {
        format!("feature version {active}; finalizing version {}", status.prepared_feature_version)
    } else if latest == active {
        format!("feature version {active}")
    } else if upgraded_count < versions.len() {
        format!(
            "feature version {active}; {upgraded_count} of {} nodes support version {latest}",
            versions.len()
        )
    } else {
        format!(
            "feature version {active}; all nodes support version {latest}, which `admin upgrade finalize` activates"
        )
    }
}

#[cfg(test)]
mod tests {
    use rushkv_manager::admin::ServerStatus;

    use super::*;

    #[test]
    fn status_shows_the_progress_of_an_upgrade() {
        let describe = |active, prepared, max_versions: [u8; 2]| {
            let build_server = |version| ServerStatus {
                max_feature_version: Some(FeatureVersion(version)),
                ..ServerStatus::default()
            };
            describe_versions(&ClusterStatus {
                feature_version: FeatureVersion(active),
                prepared_feature_version: FeatureVersion(prepared),
                servers: max_versions.map(build_server).into(),
                ..ClusterStatus::default()
            })
        };
        assert_eq!(describe(0, 0, [0, 1]), "feature version 0; 1 of 2 nodes support version 1");
        assert!(
            describe(0, 0, [1, 1]).contains("all nodes support version 1, which `admin upgrade finalize`")
        );
        assert_eq!(describe(0, 1, [1, 1]), "feature version 0; finalizing version 1");
        assert_eq!(describe(1, 1, [1, 1]), "feature version 1");
    }
}
