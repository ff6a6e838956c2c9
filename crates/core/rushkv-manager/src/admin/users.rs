//! The warning about servers that have loaded different users.

use std::collections::BTreeMap;

use crate::history::join_addresses;
use crate::view::ClusterView;

/// Names the servers whose users are not those of the largest group of servers.
pub(super) fn describe_differing_users(view: &ClusterView) -> Option<String> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (id, store) in &view.stores {
        if let Some(digest) = store.users_digest {
            groups.entry(digest).or_default().push(view.state.get_address(*id));
        }
    }
    let common_digest = *groups.iter().max_by_key(|(_, addresses)| addresses.len())?.0;
    groups.remove(&common_digest);
    (!groups.is_empty()).then(|| {
        format!(
            "the users of {} differ from those of the other servers; copy the current users.toml to every server, and reload",
            join_addresses(groups.into_values().flatten())
        )
    })
}
