//! `rushkv admin`: creates, inspects and changes a cluster through any of its servers.

#[macro_use]
extern crate rushkv_cli_support;

mod archive;
mod explain;
mod latency;
mod operations;
mod retention;
mod status;
pub mod status_page;
mod upgrade;
mod verify;

use clap::{Args, Subcommand};
use rushkv_cli_support::address::parse_address;
use rushkv_cli_support::admin_client::AdminClient;
use rushkv_cli_support::output::write_output;
use rushkv_client::ClientOptions;
use rushkv_manager::admin::{AdminRequest, RebuildOptions};
use rushkv_types::PartitionId;

use operations::describe_postponement;
use status::{format_partitions, group_problems};

/// The arguments of `rushkv admin`.
#[derive(Args)]
#[command(mut_arg("addresses", |argument| argument.global(true)))]
#[command(mut_arg("cluster", |argument| argument.global(true)))]
#[command(mut_arg("credentials", |argument| argument.global(true)))]
pub struct AdminArguments {
    #[command(flatten)]
    client: ClientOptions,
    /// Prints the result as one JSON object.
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: AdminCommand,
}

#[derive(Subcommand)]
enum AdminCommand {
    /// Creates the cluster. All managers must be running. An existing cluster is never changed.
    Init {
        /// The number of partitions, from 1 to 16384. It cannot be changed later.
        #[arg(long, default_value_t = 2048)]
        partitions: u32,
        /// The number of servers to wait for. Every server that is running by then is used.
        #[arg(long, default_value_t = 3)]
        servers: u32,
        /// Fails if the cluster is not serving after this many seconds.
        #[arg(long, value_name = "SECONDS", default_value_t = 120)]
        timeout: u64,
    },
    /// Shows the health of the cluster, and what to do about each problem.
    Status {
        /// Lists every server and the whole log of reconfigurations.
        #[arg(long)]
        all: bool,
    },
    /// Shows read and write p99 at a time, what slow requests waited for, and what happened then.
    Explain(explain::ExplainOptions),
    /// Compares the members' digests at equal versions, and fails on a difference.
    Verify {
        /// The partitions to verify. The default is all.
        #[arg(long, value_name = "ID,...", value_delimiter = ',')]
        partitions: Vec<PartitionId>,
    },
    /// Moves all primaries and replicas off a server.
    Drain {
        /// The server's client address, peer address or store id.
        server: String,
        /// Lets the server receive replicas again. Also reverses `remove`.
        #[arg(long)]
        cancel: bool,
        /// Returns at once instead of showing progress until the server is empty.
        #[arg(long)]
        no_wait: bool,
    },
    /// Declares the data of a stopped or drained server, or of a stopped manager, gone.
    Remove {
        /// The server's client address, peer address or store id, or the manager's address.
        server: String,
        /// Removes a stopped server although it has superseded replicas, or any server although it has undelivered items.
        #[arg(long)]
        accept_data_loss: bool,
    },
    /// Shows or controls the balancer.
    Balance {
        #[command(subcommand)]
        action: Option<BalanceAction>,
    },
    /// Shows, or performs, the recovery of partitions that cannot recover without data loss, or that of the managers.
    Recover {
        /// Performs the recovery. Acknowledged writes may be lost.
        #[arg(long)]
        accept_data_loss: bool,
        /// With --accept-data-loss: the id that the preview has printed. A recovery that would lose other writes is refused.
        #[arg(long, value_name = "ID", requires = "accept_data_loss", conflicts_with = "managers")]
        plan: Option<String>,
        /// The partitions to recover. The default is all that cannot recover by themselves.
        #[arg(long, value_name = "ID,...", value_delimiter = ',')]
        partitions: Vec<PartitionId>,
        /// Rebuilds the managers' state from the servers, when no manager leads. The addresses are needed only if all
        /// managers have moved.
        #[arg(long, value_name = "ADDR,...", value_delimiter = ',', num_args = 0..=1, value_parser = parse_address)]
        #[arg(conflicts_with = "partitions")]
        managers: Option<Vec<String>>,
        /// With --managers: stopped servers whose data is lost. They are removed from the cluster.
        #[arg(long, value_name = "SERVER,...", value_delimiter = ',', requires = "managers")]
        gone: Vec<String>,
    },
    /// Completes an upgrade.
    Upgrade {
        #[command(subcommand)]
        action: upgrade::UpgradeAction,
    },
    /// Shows or sets how much of the log the cluster retains for `rushkv changes`.
    Changes {
        #[command(subcommand)]
        action: Option<retention::ChangesAction>,
    },
    /// Controls the continuous backup, or restores keys to an earlier time.
    Archive {
        #[command(subcommand)]
        action: archive::ArchiveAction,
    },
    /// Writes a backup of the running cluster, consistent per partition, to a new or empty directory.
    Backup(rushkv_backup::BackupOptions),
    /// Lists, exports or discards the replicas that servers keep because their partitions have continued without them.
    Superseded {
        #[command(subcommand)]
        action: Option<rushkv_backup::SupersededAction>,
    },
    /// Checks a backup, then writes it to an empty cluster of any size.
    Restore {
        #[command(flatten)]
        options: rushkv_backup::BackupOptions,
        /// Only checks the backup. No cluster is needed.
        #[arg(long)]
        check: bool,
        /// Proceeds although wrong clocks have left the time of a partition in the future.
        #[arg(long)]
        accept_early_expiry: bool,
    },
}

#[derive(Subcommand)]
enum BalanceAction {
    /// Lists the moves that the planner would make next. This is the default.
    Plan,
    /// Stops starting balancing moves. Repairs and drains continue.
    Pause,
    /// Starts balancing again.
    Resume,
    /// Shows progress until no move is pending, or postponed for a server that failed recently.
    Wait,
}

/// Runs `rushkv admin`. A restore from an archive needs `open_engine`.
pub fn run_admin(arguments: AdminArguments, open_engine: rushkv_backup::OpenEngine) -> anyhow::Result<()> {
    if let AdminCommand::Restore { options, check: true, .. } = &arguments.command {
        return rushkv_backup::check_backup(options, arguments.json);
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let connect = || Ok(AdminClient::new(arguments.client.load_config()?));
    match arguments.command {
        AdminCommand::Archive { action } => {
            runtime.block_on(archive::run_archive(connect, action, open_engine, arguments.json))
        }
        command => runtime.block_on(run_subcommand(&connect()?, command, arguments.json)),
    }
}

async fn run_subcommand(client: &AdminClient, command: AdminCommand, is_json: bool) -> anyhow::Result<()> {
    let request = match command {
        AdminCommand::Init { partitions, servers, timeout } => {
            return operations::run_with_timeout(timeout, async |progress| {
                operations::initialize_cluster(client, partitions, servers, progress, is_json).await
            })
            .await;
        }
        AdminCommand::Status { all } => return status::print_status(client, all, is_json).await,
        AdminCommand::Explain(options) => return explain::explain_latency(client, &options, is_json).await,
        AdminCommand::Verify { partitions } => {
            return verify::verify_partitions(client, partitions, is_json).await;
        }
        AdminCommand::Changes { action } => {
            return retention::run_changes(
                client,
                action.unwrap_or(retention::ChangesAction::Status),
                is_json,
            )
            .await;
        }
        AdminCommand::Archive { .. } => unreachable!("the caller runs it"),
        AdminCommand::Backup(options) => {
            return rushkv_backup::create_backup(client, &options, is_json).await;
        }
        AdminCommand::Superseded { action } => {
            let action = action.unwrap_or(rushkv_backup::SupersededAction::List);
            return rushkv_backup::run_superseded(client, action, is_json).await;
        }
        AdminCommand::Restore { options, accept_early_expiry, .. } => {
            return rushkv_backup::restore_backup(client, &options, accept_early_expiry, is_json).await;
        }
        AdminCommand::Upgrade { action: upgrade::UpgradeAction::Finalize { timeout } } => {
            return operations::run_with_timeout(timeout, async |progress| {
                upgrade::finalize_upgrade(client, progress, is_json).await
            })
            .await;
        }
        AdminCommand::Drain { server, cancel: true, .. } => AdminRequest::Activate { server },
        AdminCommand::Drain { server, no_wait: true, .. } => AdminRequest::Drain { server },
        AdminCommand::Drain { server, .. } => return operations::drain_server(client, server, is_json).await,
        AdminCommand::Remove { server, accept_data_loss: true } => AdminRequest::Abandon { server },
        AdminCommand::Remove { server, .. } => {
            operations::check_undelivered_items(client, &server).await?;
            AdminRequest::Remove { server }
        }
        AdminCommand::Balance { action } => match action.unwrap_or(BalanceAction::Plan) {
            BalanceAction::Plan => AdminRequest::PlanBalance,
            BalanceAction::Pause => AdminRequest::SetBalancePaused { is_paused: true },
            BalanceAction::Resume => AdminRequest::SetBalancePaused { is_paused: false },
            BalanceAction::Wait => return operations::wait_for_balance(client, is_json).await,
        },
        AdminCommand::Recover { managers: Some(manager_addresses), gone, accept_data_loss, .. } => {
            AdminRequest::RecoverManagers(RebuildOptions {
                manager_addresses,
                gone_servers: gone.into_iter().collect(),
                accept_data_loss,
            })
        }
        AdminCommand::Recover { plan: Some(plan), partitions, .. } => {
            AdminRequest::ConfirmRecovery { partitions, plan }
        }
        AdminCommand::Recover { accept_data_loss, partitions, .. } => {
            AdminRequest::Recover { partitions, accept_data_loss }
        }
    };
    operations::print_reply(&client.execute_request(&request).await?, is_json)
}
