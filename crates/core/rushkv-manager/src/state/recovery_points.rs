//! Tells the members that a recovery may have lacked where the recovered log ended, so that they keep their later entries.
//!
//! A point stays until its store is a member again, because even a removed or replaced store can return.

use rushkv_types::superseded::{RecoveryPoint, RecoveryPoints};
use rushkv_types::{Configuration, EntryId, FeatureVersion, StoreId};

use super::ClusterState;

pub(super) fn get_points(configuration: &Configuration) -> RecoveryPoints {
    configuration.extensions.get().expect("the extension is validated with the map").unwrap_or_default()
}

fn edit_points(
    configuration: &mut Configuration,
    edit: impl FnOnce(&mut Vec<RecoveryPoint>, &Configuration),
) {
    let mut points = get_points(configuration);
    edit(&mut points.0, configuration);
    match points.0.is_empty() {
        true => configuration.extensions.remove::<RecoveryPoints>(),
        false => configuration.extensions.set(&points),
    }
}

impl ClusterState {
    /// Returns whether a recovery may have lacked entries of `store`, which then has their only copy.
    pub fn has_recovery_point(&self, store: StoreId) -> bool {
        self.map
            .partitions
            .iter()
            .flat_map(|configuration| get_points(configuration).0)
            .any(|point| point.member.store == store)
    }

    /// Adds a point for each backup of `next`, whose primary is appointed at the following epoch with `last_entry`.
    pub(super) fn add_recovery_points(&self, next: &mut Configuration, last_entry: EntryId) {
        if self.get_feature_version() < FeatureVersion::V1 {
            return;
        }
        edit_points(next, |points, next| {
            // This recovery restores what such an earlier one has lost.
            points.retain(|point| !point.abandons_entry(last_entry));
            for &member in &next.backups {
                // A member that has stayed silent needs the first point, and one that has caught up needs the latest.
                let mut earlier_count = 0;
                points.retain(|point| {
                    earlier_count += usize::from(point.member.store == member.store);
                    point.member.store != member.store || earlier_count == 1
                });
                points.push(RecoveryPoint { member, epoch: next.epoch + 1, last_entry });
            }
        });
    }

    /// Removes the points of `next` that no member needs any longer.
    pub(super) fn remove_recovery_points(next: &mut Configuration) {
        edit_points(next, |points, next| {
            // A member that has taken over without a restart continues its own log.
            let restored_points: Vec<_> =
                points.iter().copied().filter(|point| point.member == next.primary).collect();
            points.retain(|point| {
                let store = point.member.store;
                next.iter_members().all(|member| member.store != store || member == point.member)
                    && restored_points.iter().all(|restored| restored.epoch != point.epoch)
            });
        });
    }
}
