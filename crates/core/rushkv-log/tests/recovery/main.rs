//! Seeded property tests of the log on a disk that tears writes, loses directory operations and flips bits.
//! `RUSHKV_LOG_SEEDS` sets the number of seeds.

mod model;

use model::{ModelDisk, ModelHost};
use rushkv_log::{BatchNumber, Log, LogPosition, LogSettings, replay_log};
use rushkv_types::driver::JobLane;
use rushkv_types::storage::{Disk, StorageResult};
use rushkv_types::{Duration, Instant, Random};

const SETTINGS: LogSettings =
    LogSettings { segment_bytes: 32 << 10, initial_segment_bytes: 8 << 10, max_spare_segments: 4 };

fn list_seeds() -> std::ops::Range<u64> {
    0..std::env::var("RUSHKV_LOG_SEEDS").map_or(2000, |count| count.parse().unwrap())
}

fn replay_records(disk: &ModelDisk, from: Option<LogPosition>) -> (Vec<Vec<u8>>, bool) {
    let mut records = Vec::new();
    let replay = replay_log(disk, from, &mut |record| records.push(record.to_vec())).unwrap();
    (records, replay.is_damaged)
}

/// The owner of a log, with the records that follow its stored position.
struct Owner<'a> {
    disk: &'a ModelDisk,
    host: ModelHost,
    log: Log,
    stored_position: LogPosition,
    records: Vec<(BatchNumber, Vec<u8>)>,
    /// A position that is not stored yet, its batch, and the number of `records` before it.
    mark: Option<(LogPosition, BatchNumber, usize)>,
}

impl<'a> Owner<'a> {
    fn start(disk: &'a ModelDisk, run_id: u64, keep: Option<LogPosition>) -> Self {
        let (mut log, stored_position) = Log::create(disk, SETTINGS, run_id, keep).unwrap();
        let mut host = ModelHost::default();
        log.trim_segments(&mut host, stored_position);
        Self { disk, host, log, stored_position, records: Vec::new(), mark: None }
    }

    fn append_record(&mut self, random: &mut Random) {
        let max_length = [0, 50, 50, 5000, 40_000][random.draw_below(5) as usize];
        let mut record = vec![random.draw_u64() as u8; random.draw_between(0, max_length) as usize];
        record.iter_mut().take(8).for_each(|byte| *byte = random.draw_u64() as u8);
        let (head, tail) = record.split_at(record.len() / 3);
        self.records.push((self.log.append_record(&[head, tail]), record));
    }

    fn run_job(&mut self, lane: JobLane) -> StorageResult<()> {
        let completion = self.host.run_job(lane, self.disk);
        completion.map_or(Ok(()), |completion| self.log.handle_completion(&mut self.host, completion))
    }

    fn advance_checkpoint(&mut self) {
        match self.mark {
            None => {
                let (position, batch) = self.log.mark_position();
                self.mark = Some((position, batch, self.records.len()));
            }
            Some((position, batch, record_count)) if batch <= self.log.get_synced_batch() => {
                (self.stored_position, self.mark) = (position, None);
                self.records.drain(..record_count);
                self.log.trim_segments(&mut self.host, position);
            }
            Some(_) => {}
        }
    }

    fn run_random_steps(&mut self, random: &mut Random, step_count: u64) -> StorageResult<()> {
        for _ in 0..step_count {
            match random.draw_below(24) {
                0..6 => self.append_record(random),
                6..12 => self.log.flush_batch(&mut self.host),
                12..17 => self.run_job(JobLane::Log)?,
                17..20 => self.run_job(JobLane::Bulk)?,
                20 => self.advance_checkpoint(),
                21 => self.disk.is_full.set(random.draw_chance(1, 5)),
                _ => self.host.now += Duration::from_millis(random.draw_below(500)),
            }
        }
        Ok(())
    }

    /// Runs jobs and timers until the log has nothing left to do.
    fn run_until_idle(&mut self) {
        self.disk.is_full.set(false);
        while !self.host.jobs.is_empty() || self.log.get_deadline() != Instant::NEVER {
            if self.host.jobs.is_empty() {
                self.host.now = self.host.now.max(self.log.get_deadline());
            }
            self.log.flush_batch(&mut self.host);
            self.run_job(JobLane::Log).and_then(|()| self.run_job(JobLane::Bulk)).unwrap();
        }
        assert_eq!(self.log.get_unsynced_bytes(), 0);
    }

    /// Asserts that `replayed` consists of the first whole batches of the appended records.
    fn assert_prefix(&self, replayed: &[Vec<u8>], seed: u64) {
        assert!(
            replayed.iter().eq(self.records.iter().take(replayed.len()).map(|(_, record)| record)),
            "seed {seed}"
        );
        let (head, tail) = self.records.split_at(replayed.len());
        assert!(
            head.last().zip(tail.first()).is_none_or(|(last, next)| last.0 != next.0),
            "seed {seed}: partial batch"
        );
    }
}

#[test]
fn crashes_lose_no_synced_record_and_report_no_damage() {
    for seed in list_seeds() {
        let (mut random, disk, mut keep) = (Random::new(seed), ModelDisk::default(), None);
        for _ in 0..4 {
            let mut owner = Owner::start(&disk, random.draw_u64(), keep);
            disk.operation_budget.set(Some(random.draw_below(120)));
            owner.run_random_steps(&mut random, 400).ok();
            keep = Some(owner.stored_position);
            disk.is_full.set(false);
            // Restarts that crash before they store their position must leave the old run intact.
            for _ in 0..3 {
                if random.draw_chance(2, 3) {
                    disk.lose_power(&mut random);
                }
                let (replayed, is_damaged) = replay_records(&disk, keep);
                assert!(!is_damaged, "seed {seed}");
                owner.assert_prefix(&replayed, seed);
                let synced_count =
                    owner.records.partition_point(|record| record.0 <= owner.log.get_synced_batch());
                assert!(replayed.len() >= synced_count, "seed {seed}: a synced record is missing");
                disk.operation_budget.set(Some(random.draw_below(20)));
                if let Ok((log, stored_position)) = Log::create(&disk, SETTINGS, random.draw_u64(), keep) {
                    let mut interrupted = Owner {
                        disk: &disk,
                        host: ModelHost::default(),
                        log,
                        stored_position,
                        records: Vec::new(),
                        mark: None,
                    };
                    interrupted.append_record(&mut random);
                    interrupted.log.flush_batch(&mut interrupted.host);
                    interrupted.run_job(JobLane::Log).ok();
                }
            }
            disk.operation_budget.set(None);
        }
    }
}

#[test]
fn loss_of_synced_records_is_always_reported() {
    let mut damaged_count = 0;
    for seed in list_seeds() {
        let (mut random, disk) = (Random::new(seed), ModelDisk::default());
        let mut owner = Owner::start(&disk, seed, None);
        owner.run_random_steps(&mut random, 200).unwrap();
        owner.run_until_idle();
        let files = disk.list_files().unwrap();
        let (name, length) = &files[random.draw_below(files.len() as u64) as usize];
        if random.draw_chance(1, 4) {
            disk.files.borrow_mut().remove(name);
        } else {
            // Half of the flips hit the start of a sector, where headers are.
            let offset = random.draw_below(*length) & if random.draw_chance(1, 2) { !4032 } else { !0 };
            disk.files.borrow_mut().get_mut(name).unwrap().bytes[offset as usize] ^=
                1 << random.draw_below(8);
        }
        let keep = Some(owner.stored_position);
        let (replayed, is_damaged) = replay_records(&disk, keep);
        owner.assert_prefix(&replayed, seed);
        assert!(is_damaged || replayed.len() == owner.records.len(), "seed {seed}: silent loss");
        damaged_count += u64::from(is_damaged);
        let (mut log, _) = Log::create(&disk, SETTINGS, !seed, keep).unwrap();
        log.append_record(&[b"next run"]);
        let mut host = ModelHost::default();
        log.flush_batch(&mut host);
        host.run_job(JobLane::Log, &disk);
        assert_eq!(
            replay_records(&disk, keep),
            (replayed, is_damaged),
            "seed {seed}: the evidence was destroyed"
        );
    }
    assert!(damaged_count > list_seeds().end / 10, "only {damaged_count} seeds damaged the log");
}

#[test]
fn steady_state_costs_one_write_and_one_sync_per_batch_in_bounded_space() {
    let disk = ModelDisk::default();
    let mut owner = Owner::start(&disk, 1, None);
    let mut write_batches = |batch_count: u64| {
        for index in 0..batch_count {
            (0..10).for_each(|_| owner.records.push((owner.log.append_record(&[&[7; 100]]), vec![7; 100])));
            owner.log.flush_batch(&mut owner.host);
            owner.run_job(JobLane::Log).and_then(|()| owner.run_job(JobLane::Bulk)).unwrap();
            if index % 4 == 0 {
                owner.advance_checkpoint();
            }
        }
    };
    write_batches(100);
    let (files, write_count, sync_count) = (disk.list_files(), disk.write_count.get(), disk.sync_count.get());
    write_batches(1000);
    assert_eq!((disk.write_count.get() - write_count, disk.sync_count.get() - sync_count), (1000, 1000));
    assert_eq!(disk.list_files(), files);
}

#[test]
fn full_disk_delays_a_batch_until_space_returns() {
    let disk = ModelDisk::default();
    let mut owner = Owner::start(&disk, 1, None);
    disk.is_full.set(true);
    let batch = owner.log.append_record(&[&[7; 20_000]]);
    owner.log.flush_batch(&mut owner.host);
    owner.run_job(JobLane::Log).unwrap();
    assert!(owner.log.is_out_of_space() && owner.log.get_synced_batch() < batch);
    owner.run_until_idle();
    assert!(!owner.log.is_out_of_space() && owner.log.get_synced_batch() >= batch);
    assert_eq!(replay_records(&disk, Some(owner.stored_position)), (vec![vec![7; 20_000]], false));
}

#[test]
fn failed_sync_is_never_retried() {
    let disk = ModelDisk::default();
    let mut owner = Owner::start(&disk, 1, None);
    owner.run_until_idle();
    owner.log.append_record(&[b"first"]);
    owner.log.flush_batch(&mut owner.host);
    disk.operation_budget.set(Some(1));
    assert!(owner.run_job(JobLane::Log).is_err());
    owner.log.append_record(&[b"second"]);
    owner.log.flush_batch(&mut owner.host);
    assert!(owner.host.jobs.iter().all(|(lane, _)| *lane != JobLane::Log));
    assert_eq!(owner.log.get_synced_batch(), 0);
}
