//! `rushkv standby`: keeps a copy of a cluster in another one, and exchanges their roles. `rushkv-standby` has the protocol.

mod driver;
mod lost_writes;
mod status;

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use rushkv_cli_support::address::resolve_address;
use rushkv_cli_support::progress::Progress;
use rushkv_client::ClientConfig;
use rushkv_runtime::{bind_listener, serve_monitoring};
use rushkv_standby::{Agent, Goal, Replacement, Side};
use rushkv_types::PartitionId;

use self::driver::{Driver, create_config};

/// A command fails once no partition has finished for this long.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);
/// The same for the attempt of a promotion to stop the former cluster, which is often unreachable.
const SUPERSESSION_TIMEOUT: Duration = Duration::from_secs(6);

/// The arguments of `rushkv standby`.
#[derive(clap::Args)]
pub struct StandbyArguments {
    /// Client addresses of any servers of the active cluster.
    #[arg(
        long = "address",
        global = true,
        value_name = "ADDR,...",
        value_delimiter = ',',
        env = "RUSHKV_ADDRESS"
    )]
    addresses: Vec<String>,
    /// Client addresses of any servers of the standby cluster.
    #[arg(long = "standby", global = true, value_name = "ADDR,...", value_delimiter = ',')]
    standby_addresses: Vec<String>,
    /// A directory with the files `username` and `password` of an admin, and `ca.pem` if the cluster uses TLS.
    #[arg(long, global = true, value_name = "DIR", env = "RUSHKV_CREDENTIALS")]
    credentials: Option<PathBuf>,
    /// The same for the standby cluster. The default is --credentials.
    #[arg(long, global = true, value_name = "DIR")]
    standby_credentials: Option<PathBuf>,
    /// Handles only these partitions, so that several processes can share the work.
    #[arg(long, global = true, value_name = "ID,...", value_delimiter = ',')]
    partitions: Vec<PartitionId>,
    #[command(subcommand)]
    command: StandbyCommand,
}

#[derive(clap::Subcommand)]
enum StandbyCommand {
    /// Makes the empty cluster at --standby the standby of the one at --address.
    Attach {
        /// Also deletes the standby's copies that cannot follow, so that they are seeded again.
        #[arg(long)]
        replace: bool,
        /// Also deletes the copies that may have writes which the active side has lost in a forced recovery.
        #[arg(long, requires = "replace")]
        accept_data_loss: bool,
    },
    /// Seeds the standby and keeps it current, in whichever direction the roles require. It runs until it is stopped.
    Replicate {
        /// Serve /metrics, /health and /ready over HTTP at this address, without authentication.
        #[arg(long, value_name = "ADDR")]
        metrics_listen: Option<String>,
    },
    /// Shows the state of the partitions, and fails unless all of them follow.
    Status {
        /// Prints each partition as JSON.
        #[arg(long)]
        json: bool,
    },
    /// Makes the cluster at --standby active, and the other one its standby. It loses nothing.
    Switch,
    /// Makes the cluster at --standby active without the other one, and stops that if it answers. Stop it or its traffic first.
    Promote {
        /// Confirms the loss of the writes that the standby lacks. Without it, the command only shows what the standby has.
        #[arg(long)]
        accept_data_loss: bool,
        /// Activates the partitions that are still being seeded without any key, so that a restore can fill them.
        #[arg(long, requires = "accept_data_loss")]
        discard_seeding: bool,
    },
    /// Prints, as JSON lines, the writes of the cluster at --address that the promotion of the one at --standby has lost.
    Lost,
}

/// Runs a subcommand.
pub fn run_standby(arguments: &StandbyArguments) -> anyhow::Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(run_command(arguments))
}

async fn run_command(arguments: &StandbyArguments) -> anyhow::Result<()> {
    let StandbyArguments {
        addresses,
        standby_addresses,
        credentials,
        standby_credentials,
        partitions,
        command,
    } = arguments;
    let is_promotion = matches!(command, StandbyCommand::Promote { .. });
    ensure!(!standby_addresses.is_empty(), "pass --standby");
    ensure!(is_promotion || !addresses.is_empty(), "pass --address, or set RUSHKV_ADDRESS");
    let config = (!is_promotion).then(|| create_config(addresses, credentials.as_deref())).transpose()?;
    let standby_config =
        create_config(standby_addresses, standby_credentials.as_deref().or(credentials.as_deref()))?;
    let requires_all = !matches!(command, StandbyCommand::Replicate { .. } | StandbyCommand::Status { .. });
    let driver =
        Driver::connect([config.clone(), Some(standby_config.clone())], partitions, requires_all).await?;
    if matches!(command, StandbyCommand::Attach { .. } | StandbyCommand::Switch) {
        driver.check_feature_versions().await?;
    }
    match *command {
        StandbyCommand::Attach { replace, accept_data_loss } => {
            let replacement = match (replace, accept_data_loss) {
                (false, _) => Replacement::None,
                (true, false) => Replacement::Outdated,
                (true, true) => Replacement::All,
            };
            let agent = run_goal(&driver, Goal::Attach { side: Side::Second, replacement }).await?;
            println!(
                "attached: {}; keep `rushkv standby replicate` running",
                status::summarize_states(&agent)
            );
        }
        StandbyCommand::Replicate { ref metrics_listen } => {
            replicate_partitions(&driver, metrics_listen.as_deref()).await?
        }
        StandbyCommand::Status { json } => {
            let agent = run_goal(&driver, Goal::Inspect).await?;
            println!(
                "{}",
                if json {
                    status::build_status_json(&agent).to_string()
                } else {
                    status::format_status(&agent)
                }
            );
            ensure!(status::is_healthy(&agent), "not all partitions follow");
        }
        StandbyCommand::Switch => {
            println!("{}", status::format_status(&run_goal(&driver, Goal::Switch(Side::Second)).await?))
        }
        StandbyCommand::Promote { accept_data_loss, discard_seeding } => {
            let goal = if discard_seeding { Goal::PromoteIncomplete } else { Goal::Promote };
            let agent = promote_standby(&driver, goal(Side::Second), accept_data_loss).await?;
            report_supersession(stop_former_cluster(arguments, &agent, standby_config).await)
        }
        StandbyCommand::Lost => {
            lost_writes::print_lost_writes(
                &run_goal(&driver, Goal::Inspect).await?,
                config.context("the command needs --address")?,
            )
            .await?
        }
    }
    Ok(())
}

async fn run_goal(driver: &Driver, goal: Goal) -> anyhow::Result<Agent> {
    let mut progress = Progress::default();
    let report = |agent: &Agent, _| {
        progress.report_line(format!("{} partitions remain", agent.get_unfinished_count()))
    };
    driver.run_agent(goal, PROGRESS_TIMEOUT, report).await
}

async fn promote_standby(driver: &Driver, goal: Goal, accept_data_loss: bool) -> anyhow::Result<Agent> {
    let agent = run_goal(driver, if accept_data_loss { goal } else { Goal::Inspect }).await?;
    let positions = status::format_positions(&status::list_positions(&agent, Side::Second));
    if !accept_data_loss {
        println!("{positions}a promotion loses all later writes of the other cluster");
        bail!("nothing was changed; stop the other cluster or its traffic, and pass --accept-data-loss");
    }
    println!(
        "{positions}promoted; later writes of the other cluster are lost, and `rushkv standby lost` prints them once it returns"
    );
    Ok(agent)
}

/// Prints the `result` of [`stop_former_cluster`]. The promotion has succeeded in either case.
fn report_supersession(result: anyhow::Result<()>) {
    match result {
        Ok(()) => println!("the other cluster has stopped serving these partitions"),
        Err(error) => eprintln!(
            "warning: the other cluster may still accept writes, until `rushkv standby replicate` reaches it: {error:#}"
        ),
    }
}

/// Supersedes the other side of the finished `promotion`. Without --address, it uses the addresses in the records of the promoted side.
async fn stop_former_cluster(
    arguments: &StandbyArguments,
    promotion: &Agent,
    standby_config: ClientConfig,
) -> anyhow::Result<()> {
    let addresses = match arguments.addresses.is_empty() {
        true => status::list_peer_addresses(promotion, Side::Second),
        false => arguments.addresses.clone(),
    };
    ensure!(!addresses.is_empty(), "its addresses are unknown");
    let credentials = arguments.credentials.as_deref().or(arguments.standby_credentials.as_deref());
    let configs = [Some(create_config(&addresses, credentials)?), Some(standby_config)];
    let driver = Driver::connect(configs, &arguments.partitions, true).await?;
    let agent = driver.run_agent(Goal::Supersede(Side::First), SUPERSESSION_TIMEOUT, |_, _| {}).await?;
    let active_count = status::count_active_partitions(&agent, Side::First);
    ensure!(active_count == 0, "it serves {active_count} partitions ({})", status::summarize_states(&agent));
    Ok(())
}

/// Replicates until the process is ended, which is safe at any time.
async fn replicate_partitions(driver: &Driver, metrics_address: Option<&str>) -> anyhow::Result<()> {
    let metrics = Arc::new(Mutex::new(status::Metrics::default()));
    if let Some(address) = metrics_address {
        let metrics = metrics.clone();
        serve_monitoring(bind_listener(resolve_address(address)?)?, move || {
            Some(metrics.lock().ok()?.build_report())
        })?;
    }
    let mut progress = Progress::default();
    let report = |agent: &Agent, now| {
        *metrics.lock().expect("no thread panics while it has the metrics") =
            status::Metrics::new(agent, now);
        let error = status::find_error(agent).map(|error| format!("; {error}")).unwrap_or_default();
        progress.report_line(status::summarize_states(agent) + &error);
    };
    driver.run_agent(Goal::Replicate, Duration::MAX, report).await.map(drop)
}
