use rushkv_types::{Duration, Instant, PartitionId};

use super::*;

fn convert_to_instant(milliseconds: u64) -> Instant {
    Instant(milliseconds * 1_000_000)
}

/// Records reads of partition 1, given as (scheduled ms, completed ms, has succeeded), from 1 s to 11 s.
fn measure_reads(reads: &[(u64, u64, bool)]) -> Measurement {
    let mut recorder = Recorder::new(2, convert_to_instant(1000), Duration::from_secs(10));
    let mut events: Vec<_> =
        reads.iter().flat_map(|read| [(read.0, false, read), (read.1, true, read)]).collect();
    events.sort();
    for (now, is_completion, &(scheduled_ms, _, has_succeeded)) in events {
        let label = RequestLabel {
            partition: PartitionId(1),
            is_write: false,
            scheduled_at: convert_to_instant(scheduled_ms),
        };
        if is_completion {
            recorder.complete_request(label, convert_to_instant(now), has_succeeded.then_some(0));
        } else {
            recorder.begin_request(label);
        }
    }
    recorder.finish_measurement(|_| "<server>".to_owned())
}

#[test]
fn outage_excludes_idle_time_and_survives_reordered_replies() {
    let reads =
        measure_reads(&[(1000, 1001, true), (5000, 5302, true), (5299, 5300, true)]).compute_summary().reads;
    assert_eq!(reads.longest_outage, Outage { duration_ms: 300.0, start_s: 4.0, partition: PartitionId(1) });
    assert_eq!((reads.count, reads.over_5ms_count), (3, 1));
}

#[test]
fn only_long_outages_are_listed() {
    let measurement = measure_reads(&[(1000, 1099, true), (5000, 5100, true)]);
    let expected = Outage { duration_ms: 100.0, start_s: 4.0, partition: PartitionId(1) };
    assert_eq!(measurement.long_outages, [expected]);
}

#[test]
fn fast_failures_count_as_slow_and_extend_the_outage() {
    let reads = measure_reads(&[(2000, 2001, false), (2500, 2501, false), (3000, 3001, true)])
        .compute_summary()
        .reads;
    assert_eq!((reads.failed_count, reads.over_5ms_count), (2, 2));
    assert_eq!(reads.longest_outage.duration_ms, 1001.0);
    assert!(reads.latency.p50_ms >= 10_000.0);
}

#[test]
fn timeline_counts_a_failure_where_its_request_was_scheduled() {
    let timeline = measure_reads(&[(1000, 3000, false), (1001, 1002, true)]).format_timeline();
    let failed_counts: Vec<_> = timeline.lines().filter_map(|line| line.rsplit(',').next()).collect();
    assert_eq!(failed_counts[..2], ["failed_count", "1"]);
    assert!(failed_counts[2..].iter().all(|&count| count == "0"));
}

#[test]
fn warm_up_requests_are_ignored() {
    let reads = measure_reads(&[(100, 900, true), (1000, 1001, true)]).compute_summary().reads;
    assert_eq!((reads.count, reads.latency.max_ms), (1, 1.0));
}

#[test]
fn stored_measurements_merge_on_a_common_time_axis() {
    let mut merged = measure_reads(&[(1000, 1100, true)]);
    merged.start_time = 2000;
    let stored = serde_json::to_string(&measure_reads(&[(1000, 1001, true)])).unwrap();
    merged.merge_measurement(serde_json::from_str(&stored).unwrap()).unwrap();
    let summary = merged.compute_summary();
    assert_eq!((summary.duration_s, summary.reads.count, summary.reads.latency.p50_ms), (12.0, 2, 1.0));
    assert_eq!(summary.reads.longest_outage.start_s, 2.0);

    let mut later_run = measure_reads(&[]);
    later_run.start_time = 60_000;
    assert!(merged.merge_measurement(later_run).unwrap_err().contains("do not overlap"));
}

#[test]
fn html_is_escaped_and_has_finite_coordinates() {
    let markers = [Marker { time_s: 2.0, label: "kill <0>".to_owned() }];
    let page = render_html(
        "a & b",
        &Verdict::Failed("1 < 2".to_owned()),
        &[],
        &measure_reads(&[(1000, 1001, true), (3000, 3001, false)]),
        &markers,
    );
    for expected in
        ["a &amp; b", "<b>Failed</b>: 1 &lt; 2", "kill &lt;0&gt;", "&lt;server&gt;", "class=\"marker\""]
    {
        assert!(page.contains(expected), "the page lacks {expected}");
    }
    assert!(!page.contains("NaN") && !page.contains("inf"));
}

#[test]
fn server_without_a_reply_lowers_the_mean_load() {
    let mut measurement = measure_reads(&[(1000, 1001, true)]);
    measurement.include_servers(["<server>", "frozen"].map(String::from).into_iter());
    let page = render_html("", &Verdict::Passed(String::new()), &[], &measurement, &[]);
    for expected in ["&lt;server&gt;</td><td>0</td><td>2.00</td>", "frozen</td><td>0</td><td>0.00</td>"] {
        assert!(page.contains(expected), "the page lacks {expected}");
    }
}

#[test]
fn timeline_lists_each_outage_in_the_interval_of_its_start() {
    let mut merged = measure_reads(&[(1000, 1100, true), (3000, 3020, true)]);
    merged.merge_measurement(measure_reads(&[(3010, 3310, true)])).unwrap();
    let timeline = merged.format_timeline();
    let rows = timeline.lines().skip(1).map(|line| line.split(',').collect::<Vec<_>>());
    let outages: Vec<_> = rows.map(|row| (row[0], row[5])).filter(|(_, outage)| *outage != "0").collect();
    assert_eq!(outages, [("0", "100"), ("2000", "300")]);
}
