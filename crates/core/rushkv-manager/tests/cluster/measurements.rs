//! Prints the figures of `journal/manager-cost.md`. Run with `--ignored --nocapture --test-threads 1`.

use rushkv_types::{Duration, EntryId, Epoch, Member, PartitionId, Version};

use crate::harness::{Cluster, ManagerNode};

fn describe_durations(mut durations: Vec<Duration>) -> String {
    durations.sort_unstable();
    let [median, high, highest] =
        [50, 99, 100].map(|percent| durations[(durations.len() - 1) * percent / 100]);
    format!(
        "p50 {median:.2?}, p99 {high:.2?}, max {highest:.2?}, total {:.2?}",
        durations.iter().sum::<Duration>()
    )
}

fn print_durations(title: &str, node: &mut ManagerNode) {
    println!("{title}");
    println!("  turns: {}", describe_durations(std::mem::take(&mut node.turn_durations)));
    println!("  jobs: {}", describe_durations(std::mem::take(&mut node.job_durations)));
}

#[test]
#[ignore = "prints a measurement"]
fn measure_election_time() {
    for manager_count in [3, 5] {
        let measure_election = |seed| {
            let mut cluster = Cluster::create(seed, manager_count, 3, 1);
            let (leader, started_at) = (cluster.find_leader().unwrap(), cluster.now);
            cluster.managers[leader].manager = None;
            cluster.wait_until(3_000, "a leader is elected", |cluster| cluster.find_leader().is_some());
            cluster.now - started_at
        };
        println!(
            "{manager_count} managers: {}",
            describe_durations((0..500).map(measure_election).collect())
        );
    }
}

/// Runs five virtual seconds with 100 evictions per second, and five in which every partition commits.
#[test]
#[ignore = "prints a measurement"]
fn measure_leader_cost() {
    for (server_count, partition_count) in [(300, 2048), (1000, 16_384)] {
        let mut cluster = Cluster::create(1, 5, server_count, partition_count);
        cluster.wait_until(60_000, "all servers have the map", |cluster| {
            cluster.servers.iter().all(|server| !server.map.partitions.is_empty())
        });
        cluster.run_for(3_000);
        let leader = cluster.find_leader().unwrap();
        print_durations(&format!("{server_count} servers, creation"), &mut cluster.managers[leader]);
        for partition in PartitionId::iter_all(500) {
            let members: Vec<Member> = cluster.get_configuration(partition).iter_members().take(2).collect();
            cluster.send_proposal(cluster.find_server(members[0].store), partition, &members);
            cluster.run_for(10);
        }
        assert!(cluster.fetch_status().counters.evictions >= 450);
        print_durations(&format!("{server_count} servers, evictions"), &mut cluster.managers[leader]);
        for partition in PartitionId::iter_all(partition_count) {
            let primary = cluster.find_server(cluster.get_configuration(partition).primary.store);
            cluster.servers[primary].reported_partitions.push(partition);
        }
        for (description, increment) in [("reports without commits", 0), ("reports with commits", 1_000)] {
            for second in 0..5 {
                let committed = EntryId { epoch: Epoch(1), version: Version((1 + second) * increment) };
                cluster.servers.iter_mut().for_each(|server| server.committed = Some(committed));
                cluster.run_for(1_000);
            }
            print_durations(&format!("{server_count} servers, {description}"), &mut cluster.managers[leader]);
        }
    }
}
