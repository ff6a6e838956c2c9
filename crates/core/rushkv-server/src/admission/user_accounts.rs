//! What each user has used, and the limits of its rates.

use std::collections::VecDeque;

use rushkv_admission::RateLimiter;
use rushkv_commands::{Command, CommandSpec, get_commands};
use rushkv_metrics::Report;
use rushkv_types::driver::ConnectionId;
use rushkv_types::{Duration, Instant};

use crate::frontend::connection::Identity;
use crate::{DEFAULT_USER_NAME, User};

/// The upper bound of [`UserAccount::prepaid_confirmation_count`], which pops without items also increase.
const MAX_PREPAID_CONFIRMATION_COUNT: u32 = 10_000;

/// The totals of one command.
#[derive(Clone, Copy, Default)]
struct CommandUsage {
    call_count: u64,
    /// The time on the event loop when the calls were parsed, without later attempts.
    nanoseconds: u64,
    shed_count: u64,
}

/// The usage and the limits of one user on this server.
#[derive(Default)]
pub(crate) struct UserAccount {
    pub name: String,
    /// The limiters of the commands and of the bytes, if the user has any limit.
    limiters: Option<[RateLimiter; 2]>,
    /// The number of confirmations that the limit of commands does not count, because it has counted their pops.
    prepaid_confirmation_count: u32,
    /// The time from which both permit further work.
    pub ready_at: Instant,
    /// The connections that wait for `ready_at`, in their order.
    pub throttled_connections: VecDeque<ConnectionId>,
    pub throttle_count: u64,
    /// The requests that this server or a native client has shed.
    pub shed_count: u64,
    /// By the index of the command. It is empty until the first one.
    commands: Vec<CommandUsage>,
    input_bytes: u64,
    output_bytes: u64,
}

impl UserAccount {
    pub(crate) fn is_rate_limited(&self) -> bool {
        self.limiters.is_some()
    }

    #[inline]
    fn charge_limiters(&mut self, command_count: usize, byte_count: usize, now: Instant) {
        if let Some([commands, bytes]) = &mut self.limiters {
            commands.charge_units(command_count as u64, now);
            bytes.charge_units(byte_count as u64, now);
            self.ready_at = commands.get_ready_time().max(bytes.get_ready_time());
        }
    }

    #[inline]
    fn get_usage(&mut self, spec: &CommandSpec) -> &mut CommandUsage {
        if self.commands.is_empty() {
            self.commands = vec![CommandUsage::default(); get_commands().len()];
        }
        &mut self.commands[spec.index]
    }

    /// Records a request of `byte_count` bytes, whose `commands` have run from `started_at` to `now`.
    #[inline]
    pub(crate) fn record_request(
        &mut self,
        commands: &[Command<'_>],
        byte_count: usize,
        started_at: Instant,
        now: Instant,
    ) {
        let nanoseconds = now.0.saturating_sub(started_at.0);
        let nanoseconds = if commands.len() > 1 { nanoseconds / commands.len() as u64 } else { nanoseconds };
        for &command in commands {
            let usage = self.get_usage(command.spec);
            (usage.call_count, usage.nanoseconds) = (usage.call_count + 1, usage.nanoseconds + nanoseconds);
        }
        self.input_bytes += byte_count as u64;
        if self.is_rate_limited() {
            let command_count = self.count_charged_commands(commands);
            self.charge_limiters(command_count, byte_count, now);
        }
    }

    /// Returns how many of `commands` count toward the limit. A pop and the confirmation of its receipt count as one.
    fn count_charged_commands(&mut self, commands: &[Command<'_>]) -> usize {
        let prepaid_count = &mut self.prepaid_confirmation_count;
        match commands {
            [command] if command.requests_receipt() => {
                *prepaid_count = (*prepaid_count + 1).min(MAX_PREPAID_CONFIRMATION_COUNT)
            }
            [command] if *prepaid_count > 0 && command.changes_only_receipt() => {
                *prepaid_count -= 1;
                return 0;
            }
            _ => {}
        }
        commands.len()
    }

    pub(crate) fn record_shed_command(&mut self, spec: &CommandSpec) {
        self.get_usage(spec).shed_count += 1;
    }

    /// Records `byte_count` sent bytes. The limit omits the `message_bytes` among them, because delaying the user's requests would
    /// not reduce those.
    #[inline]
    pub(crate) fn record_output(&mut self, byte_count: usize, message_bytes: usize, now: Instant) {
        self.output_bytes += byte_count as u64;
        self.charge_limiters(0, byte_count - message_bytes, now);
    }

    /// Yields the name and the totals of each command that the user has sent.
    fn iter_commands(&self) -> impl Iterator<Item = (&'static str, CommandUsage)> {
        let usages = get_commands().iter().zip(&self.commands).map(|(spec, &usage)| (spec.name, usage));
        usages.filter(|(_, usage)| usage.call_count + usage.shed_count > 0)
    }
}

/// The accounts of all users, by [`get_account_index`].
pub(crate) struct UserAccounts(pub Vec<UserAccount>);

/// A server has either unauthenticated or unrestricted connections, which share the first account.
#[inline]
pub(crate) fn get_account_index(identity: Identity) -> usize {
    match identity {
        Identity::Unauthenticated | Identity::Unrestricted => 0,
        Identity::User(index) => index + 1,
    }
}

impl UserAccounts {
    pub(crate) fn new(users: &[User]) -> Self {
        let name = if users.is_empty() { DEFAULT_USER_NAME } else { "" }.to_owned();
        let mut accounts = Self(vec![UserAccount { name, ..UserAccount::default() }]);
        accounts.replace_users(users);
        accounts
    }

    /// Applies the limits of `users`. Those that existed before keep their totals and their throttled connections.
    pub(crate) fn replace_users(&mut self, users: &[User]) {
        let mut former_accounts = self.0.split_off(1);
        self.0.extend(users.iter().map(|user| {
            let former = former_accounts.iter_mut().find(|account| account.name == user.name);
            let limits = [user.max_commands_per_second, user.max_bytes_per_second];
            UserAccount {
                name: user.name.clone(),
                limiters: limits.iter().any(Option::is_some).then(|| limits.map(RateLimiter::new)),
                ready_at: Instant::ZERO,
                ..former.map(std::mem::take).unwrap_or_default()
            }
        }));
    }

    #[inline]
    pub(crate) fn get_account(&mut self, identity: Identity) -> &mut UserAccount {
        &mut self.0[get_account_index(identity)]
    }

    /// Returns the fields of `INFO commandstats`, which sum over all users.
    pub(crate) fn list_command_statistics(&self) -> rushkv_session::Fields {
        let mut totals = std::collections::BTreeMap::<_, CommandUsage>::new();
        for (name, usage) in self.0.iter().flat_map(UserAccount::iter_commands) {
            let total = totals.entry(name).or_default();
            total.call_count += usage.call_count;
            total.nanoseconds += usage.nanoseconds;
            total.shed_count += usage.shed_count;
        }
        let describe_command = |(name, CommandUsage { call_count, nanoseconds, shed_count })| {
            let microseconds = Duration::from_nanos(nanoseconds).as_micros();
            let mean = microseconds as f64 / call_count.max(1) as f64;
            let value = format!(
                "calls={call_count},usec={microseconds},usec_per_call={mean:.2},rejected_calls={shed_count}"
            );
            (name, value)
        };
        totals.into_iter().map(describe_command).collect()
    }

    /// Adds the totals of each user that has sent a command to `report`.
    pub(crate) fn describe_users(&self, report: &mut Report) {
        for account in self.0.iter().filter(|account| !account.commands.is_empty()) {
            let (name, commands): (_, Vec<_>) = (account.name.clone(), account.iter_commands().collect());
            let totals = [
                ("user_input_bytes", "Bytes of the executed requests of a user.", account.input_bytes),
                ("user_output_bytes", "Bytes sent to a user.", account.output_bytes),
                (
                    "user_throttles",
                    "Times that a connection had to wait for a limit of its user.",
                    account.throttle_count,
                ),
                (
                    "user_shed_requests",
                    "Requests of a user that the server or a native client has shed.",
                    account.shed_count,
                ),
            ];
            report.defer_metrics(move |report| {
                for (metric, help, value) in totals {
                    report.add_labeled_counter(metric, help, &[("user", &name)], value);
                }
                for (command, usage) in commands {
                    let labels = [("user", name.as_str()), ("command", command)];
                    report.add_labeled_counter(
                        "user_commands",
                        "Commands that a user has run.",
                        &labels,
                        usage.call_count,
                    );
                    let help = "Time of the event loop for the first attempts of those commands.";
                    report.add_labeled_duration(
                        "user_command",
                        help,
                        &labels,
                        Duration::from_nanos(usage.nanoseconds),
                    );
                }
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use rushkv_commands::resolve_command;

    use super::*;

    #[test]
    fn pop_and_its_confirmation_count_as_one_command() {
        let (pop, confirmation) = ("RKV.POP queue WITHRECEIPT BLPOP queue 0", "RKV.CONFIRM queue 2");
        let mut account = UserAccount::default();
        let charged_counts = [confirmation, pop, "GET key", confirmation, confirmation].map(|line| {
            let arguments: Vec<_> = line.split(' ').map(str::as_bytes).collect();
            account.count_charged_commands(&[resolve_command(&arguments).unwrap()])
        });
        assert_eq!(charged_counts, [1, 1, 1, 0, 1]);
    }
}
