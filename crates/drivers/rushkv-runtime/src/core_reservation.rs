//! Gives a busy event loop a core of its own, and keeps all other threads off the reserved cores.
//!
//! A loop that needs most of a core falls behind by tens of milliseconds whenever the scheduler puts another thread on
//! it. Servers that share a host agree on their cores through the names of abstract Unix sockets, which carry no data and
//! disappear with their process. A loop that must share its core nevertheless, for example with another container, gives
//! it up. So do all loops while a busy one finds no core, since that one would otherwise meet all the workers.
//! The measurements are in `journal/core-reservation.md`.

use std::fmt::Display;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use anyhow::Context;
use rustix::thread::{Pid, gettid};

use crate::affinity::{assign_thread_cpus, list_allowed_cpus};
use crate::system::spawn_thread;

const SOCKET_PREFIX: &str = "rushkv-loop-cpu-";
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// A loop reserves a core from the first share of running time on, and keeps it down to the second.
const RESERVING_SHARE: f64 = 0.85;
const RELEASING_SHARE: f64 = 0.7;
/// A loop that waits for its own core for more than this share of the time is not alone on it.
const MAX_WAITING_SHARE: f64 = 0.1;
/// The threads of other servers need one sample to leave a core.
const MAX_CONTENDED_SAMPLES: u32 = 2;
/// After a contended reservation, the loop makes none for this many samples.
const BACKOFF_SAMPLES: u32 = 40;
/// This many cores, and at least a third of all, remain for the other threads.
const MIN_SHARED_CPUS: usize = 3;

/// What the event loop did during one [`SAMPLE_INTERVAL`].
#[derive(Clone, Copy)]
struct Sample {
    running_share: f64,
    waiting_share: f64,
    last_cpu: usize,
}

struct Reservation {
    cpu: usize,
    contended_count: u32,
    _socket: UnixDatagram,
}

/// The cores of the event loop and of the other threads.
#[derive(Debug, PartialEq, Eq)]
struct Assignment {
    loop_cpus: Vec<usize>,
    worker_cpus: Vec<usize>,
}

struct CoreReserver {
    socket_prefix: String,
    probe: UnixDatagram,
    reservation: Option<Reservation>,
    /// Is bound while this loop is busy and has found no core.
    shortage_socket: Option<UnixDatagram>,
    backoff_count: u32,
}

impl CoreReserver {
    fn new(socket_prefix: String) -> io::Result<Self> {
        Ok(Self {
            socket_prefix,
            probe: UnixDatagram::unbound()?,
            reservation: None,
            shortage_socket: None,
            backoff_count: 0,
        })
    }

    fn build_address(&self, name: impl Display) -> SocketAddr {
        SocketAddr::from_abstract_name(format!("{}{name}", self.socket_prefix)).expect("the name is short")
    }

    /// Splits `cpus` into those that a server has reserved, and the others.
    fn partition_cpus(&self, cpus: &[usize]) -> (Vec<usize>, Vec<usize>) {
        cpus.iter().partition(|&&cpu| self.probe.connect_addr(&self.build_address(cpu)).is_ok())
    }

    /// Reserves or releases one of `allowed_cpus`, and returns the resulting assignment.
    fn record_sample(&mut self, sample: Sample, allowed_cpus: &[usize]) -> Assignment {
        let max_reserved_count =
            allowed_cpus.len().saturating_sub(MIN_SHARED_CPUS.max(allowed_cpus.len() / 3));
        let is_busy = sample.running_share + sample.waiting_share >= RELEASING_SHARE;
        self.shortage_socket.take_if(|_| !is_busy);
        let shortage_address =
            self.build_address(format_args!("shortage-{}-{}", allowed_cpus[0], allowed_cpus.len()));
        let has_shortage = self.probe.connect_addr(&shortage_address).is_ok();
        let (reserved_cpus, mut shared_cpus) = self.partition_cpus(allowed_cpus);
        self.backoff_count = self.backoff_count.saturating_sub(1);
        if let Some(reservation) = &mut self.reservation {
            let is_contended = sample.waiting_share > MAX_WAITING_SHARE;
            reservation.contended_count = if is_contended { reservation.contended_count + 1 } else { 0 };
            if reservation.contended_count > MAX_CONTENDED_SAMPLES {
                self.backoff_count = BACKOFF_SAMPLES;
            }
            // Servers that reserve at the same time can exceed the limit.
            let is_permitted =
                reserved_cpus.iter().take(max_reserved_count).any(|&cpu| cpu == reservation.cpu);
            if !is_permitted || self.backoff_count > 0 || !is_busy || has_shortage {
                self.reservation = None;
                shared_cpus = self.partition_cpus(allowed_cpus).1;
            }
        } else if reserved_cpus.len() >= max_reserved_count {
            if !reserved_cpus.is_empty()
                && !has_shortage
                && sample.running_share + sample.waiting_share >= RESERVING_SHARE
            {
                self.shortage_socket = UnixDatagram::bind_addr(&shortage_address).ok();
            }
        } else if sample.running_share >= RESERVING_SHARE && self.backoff_count == 0 && !has_shortage {
            // The scheduler has already found a core that suits the loop.
            let index = shared_cpus.binary_search(&sample.last_cpu).unwrap_or(0);
            let socket = UnixDatagram::bind_addr(&self.build_address(shared_cpus[index])).ok();
            self.reservation = socket.map(|_socket| Reservation {
                cpu: shared_cpus.remove(index),
                contended_count: 0,
                _socket,
            });
        }
        // Servers that may use more cores than this one can have reserved most of its cores.
        let is_enough = shared_cpus.len() + max_reserved_count >= allowed_cpus.len();
        let worker_cpus = if is_enough { shared_cpus } else { allowed_cpus.to_vec() };
        let loop_cpus = self
            .reservation
            .as_ref()
            .map_or_else(|| worker_cpus.clone(), |reservation| vec![reservation.cpu]);
        Assignment { loop_cpus, worker_cpus }
    }
}

/// The totals of a thread at one time.
struct Usage {
    time: Instant,
    running_ns: u64,
    waiting_ns: u64,
    last_cpu: usize,
}

impl Usage {
    fn read_thread(thread_id: Pid) -> Option<Self> {
        let read_file =
            |name| fs::read_to_string(format!("/proc/self/task/{}/{name}", thread_id.as_raw_nonzero())).ok();
        let (schedstat, stat) = (read_file("schedstat")?, read_file("stat")?);
        let mut totals = schedstat.split(' ').map(|field| field.parse().ok());
        let last_cpu = stat.rsplit_once(") ")?.1.split(' ').nth(36)?.parse().ok()?;
        Some(Self {
            time: Instant::now(),
            running_ns: totals.next()??,
            waiting_ns: totals.next()??,
            last_cpu,
        })
    }

    fn compute_sample(&self, previous: &Self) -> Sample {
        let elapsed_ns = (self.time - previous.time).as_nanos() as f64;
        Sample {
            running_share: (self.running_ns - previous.running_ns) as f64 / elapsed_ns,
            waiting_share: (self.waiting_ns - previous.waiting_ns) as f64 / elapsed_ns,
            last_cpu: self.last_cpu,
        }
    }
}

/// Starts the thread that reserves a core for the calling thread while that is busy.
pub(crate) fn start_core_reservation() -> anyhow::Result<()> {
    let loop_thread = gettid();
    let mut usage = Usage::read_thread(loop_thread).context("/proc has no scheduler statistics")?;
    let mut reserver = CoreReserver::new(SOCKET_PREFIX.to_owned())?;
    let cpus = list_allowed_cpus()?;
    let mut assignment = Assignment { loop_cpus: cpus.clone(), worker_cpus: cpus };
    spawn_thread("cores", move || {
        loop {
            thread::sleep(SAMPLE_INTERVAL);
            // No assignment changes the affinity of this thread, so that it follows `taskset --all-tasks`.
            let (Some(new_usage), Ok(allowed_cpus)) = (Usage::read_thread(loop_thread), list_allowed_cpus())
            else {
                continue;
            };
            let new_assignment = reserver.record_sample(new_usage.compute_sample(&usage), &allowed_cpus);
            if new_assignment != assignment {
                tracing::debug!(?new_assignment, "cores changed");
                assign_thread_cpus(loop_thread, &new_assignment.loop_cpus, &new_assignment.worker_cpus);
            }
            (usage, assignment) = (new_usage, new_assignment);
        }
    })?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const CPUS: [usize; 5] = [0, 1, 2, 3, 4];
    const BUSY: Sample = Sample { running_share: 0.95, waiting_share: 0.0, last_cpu: 2 };
    const IDLE: Sample = Sample { running_share: 0.3, ..BUSY };

    fn create_reservers<const COUNT: usize>(test_name: &str) -> [CoreReserver; COUNT] {
        let prefix = format!("rushkv-test-{}-{test_name}-", std::process::id());
        std::array::from_fn(|_| CoreReserver::new(prefix.clone()).unwrap())
    }

    fn build_assignment(loop_cpus: &[usize], worker_cpus: &[usize]) -> Assignment {
        Assignment { loop_cpus: loop_cpus.to_vec(), worker_cpus: worker_cpus.to_vec() }
    }

    #[test]
    fn busy_loops_get_different_cores_until_three_are_left() {
        let [mut first, mut second, mut third] = create_reservers("limit");
        assert_eq!(first.record_sample(IDLE, &CPUS), build_assignment(&CPUS, &CPUS));
        assert_eq!(first.record_sample(BUSY, &CPUS), build_assignment(&[2], &[0, 1, 3, 4]));
        assert_eq!(second.record_sample(BUSY, &CPUS), build_assignment(&[0], &[1, 3, 4]));
        assert_eq!(third.record_sample(IDLE, &CPUS), build_assignment(&[1, 3, 4], &[1, 3, 4]));
        assert_eq!(first.record_sample(BUSY, &CPUS), build_assignment(&[2], &[1, 3, 4]));
        assert_eq!(third.record_sample(IDLE, &[0, 1, 2]), build_assignment(&[0, 1, 2], &[0, 1, 2]));

        assert_eq!(first.record_sample(IDLE, &CPUS), build_assignment(&[1, 2, 3, 4], &[1, 2, 3, 4]));
        drop(second);
        assert_eq!(third.record_sample(IDLE, &CPUS), build_assignment(&CPUS, &CPUS));
    }

    #[test]
    fn no_loop_keeps_a_core_while_a_busy_one_finds_none() {
        let mut reservers = create_reservers::<3>("shortage");
        let mut count_loop_cpus = |samples: [Sample; 3]| -> Vec<usize> {
            reservers
                .iter_mut()
                .zip(samples)
                .map(|(reserver, sample)| reserver.record_sample(sample, &CPUS).loop_cpus.len())
                .collect()
        };
        assert_eq!(count_loop_cpus([BUSY; 3]), [1, 1, 3]);
        count_loop_cpus([BUSY; 3]);
        assert_eq!(count_loop_cpus([BUSY; 3]), [5, 5, 5]);
        count_loop_cpus([BUSY, BUSY, IDLE]);
        assert_eq!(count_loop_cpus([BUSY, BUSY, IDLE]), [1, 1, 3]);
    }

    #[test]
    fn a_contended_or_forbidden_core_is_released() {
        let [mut reserver] = create_reservers("release");
        let contended = Sample { running_share: 0.5, waiting_share: 0.5, ..BUSY };
        assert_eq!(reserver.record_sample(contended, &CPUS).loop_cpus, CPUS);
        let loop_cpus = [BUSY, contended, contended, contended]
            .map(|sample| reserver.record_sample(sample, &CPUS).loop_cpus);
        assert_eq!(loop_cpus, [&[2][..], &[2], &[2], &CPUS]);
        (1..BACKOFF_SAMPLES).for_each(|_| assert_eq!(reserver.record_sample(BUSY, &CPUS).loop_cpus, CPUS));
        assert_eq!(reserver.record_sample(BUSY, &CPUS).loop_cpus, [2]);
        assert_eq!(reserver.record_sample(BUSY, &[0, 1, 3, 4]).loop_cpus, [0, 1, 3, 4]);
    }

    #[test]
    fn reads_the_core_of_a_thread() {
        let cpu = *list_allowed_cpus().unwrap().last().unwrap();
        let read_last_cpu = move || {
            crate::affinity::set_allowed_cpus(&[cpu]).unwrap();
            Usage::read_thread(gettid()).unwrap().last_cpu
        };
        assert_eq!(thread::spawn(read_last_cpu).join().unwrap(), cpu);
    }
}
