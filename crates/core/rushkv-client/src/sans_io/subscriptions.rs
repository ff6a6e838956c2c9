//! Chooses the servers that push routes to the client.

use rushkv_resp::native;
use rushkv_types::{ClusterId, Duration, FeatureVersion, Instant};

use super::link::{Link, LinkState};
use super::{ClientCore, ServerIndex};

/// While a call is older than this, one subscription is replaced per such interval. A server that is cut
/// off from the managers answers pings but pushes no routes.
const ROTATION_INTERVAL: Duration = Duration::from_millis(500);

impl<Token> ClientCore<Token> {
    /// Keeps `subscription_count` subscriptions in each cluster that serves a partition, on responsive servers as far as any are known.
    pub(super) fn maintain_subscriptions(&mut self, now: Instant) {
        let clusters = self.list_used_clusters();
        let is_unused = |server: &mut ServerIndex| {
            !clusters.iter().any(|&cluster| self.links[*server as usize].may_belong_to(cluster))
        };
        for server in self.subscriptions.extract_if(.., is_unused).collect::<Vec<_>>() {
            self.unsubscribe_server(server);
        }
        let rotation_age = self.get_oldest_call_age(now).min(now - self.last_rotation_at);
        clusters.into_iter().for_each(|cluster| self.maintain_cluster(now, rotation_age, cluster));
    }

    fn count_subscriptions(&self, cluster: Option<ClusterId>) -> usize {
        self.subscriptions
            .iter()
            .filter(|&&server| self.links[server as usize].may_belong_to(cluster))
            .count()
    }

    fn maintain_cluster(&mut self, now: Instant, rotation_age: Duration, cluster: Option<ClusterId>) {
        while self.count_subscriptions(cluster) < self.settings.subscription_count {
            let Some(server) = self.choose_route_source(now, cluster) else { return };
            self.subscribe_server(server);
        }
        let min_timeout = self.typical_latency.get_min_timeout();
        let is_rotation_due = rotation_age >= ROTATION_INTERVAL.max(min_timeout);
        let is_unresponsive =
            |&server: &ServerIndex| self.links[server as usize].is_unresponsive(now, min_timeout);
        let is_in_cluster = |&server: &ServerIndex| self.links[server as usize].may_belong_to(cluster);
        let replaced_index =
            self.subscriptions.iter().position(|server| is_in_cluster(server) && is_unresponsive(server));
        let oldest_index = self.subscriptions.iter().position(is_in_cluster).filter(|_| is_rotation_due);
        let Some(replaced_index) = replaced_index.or(oldest_index) else { return };
        let Some(server) = self.choose_route_source(now, cluster) else { return };
        if self.links[server as usize].is_unresponsive(now, min_timeout) && !is_rotation_due {
            return;
        }
        let replaced_server = self.subscriptions.remove(replaced_index);
        self.unsubscribe_server(replaced_server);
        self.last_rotation_at = now;
        self.subscribe_server(server);
    }

    /// Returns a random unsubscribed seed or primary, preferring responsive ones. If none is responsive, the backups
    /// are candidates too.
    fn choose_route_source(&mut self, now: Instant, cluster: Option<ClusterId>) -> Option<ServerIndex> {
        let min_timeout = self.typical_latency.get_min_timeout();
        let is_preferred = |link: &Link| link.is_seed || link.primary_count > 0;
        let mut best_candidate = (self.links.iter().zip(0..))
            .filter(|(link, _)| !link.is_subscribed && link.may_belong_to(cluster) && is_preferred(link))
            .map(|(link, server)| (link.is_unresponsive(now, min_timeout), self.random.draw_u64(), server))
            .min();
        if best_candidate.is_none_or(|(is_unresponsive, ..)| is_unresponsive) {
            best_candidate = (self.collect_backups().into_iter())
                .map(|server| (&self.links[server as usize], server))
                .filter(|(link, _)| !link.is_subscribed && link.may_belong_to(cluster) && !is_preferred(link))
                .map(|(link, server)| {
                    (link.is_unresponsive(now, min_timeout), self.random.draw_u64(), server)
                })
                .chain(best_candidate)
                .min();
        }
        best_candidate.map(|(_, _, server)| server)
    }

    /// Without this, the subscriptions would accumulate, and every server would push each change to every client.
    fn unsubscribe_server(&mut self, server: ServerIndex) {
        let link = &mut self.links[server as usize];
        link.is_subscribed = false;
        if link.state == LinkState::Ready && self.feature_version >= FeatureVersion::V1 {
            native::write_unsubscribe(&mut link.output);
            self.mark_dirty(server);
        }
    }

    fn subscribe_server(&mut self, server: ServerIndex) {
        let link = &mut self.links[server as usize];
        link.is_subscribed = true;
        if link.state == LinkState::Ready {
            link.write_subscription();
        }
        self.subscriptions.push(server);
        self.mark_dirty(server);
    }
}
