//! A server's exchange with the managers, and its copy of the cluster map.

pub(crate) mod confirmation;
pub(crate) mod frame_relay;
pub(crate) mod manager_link;
pub(crate) mod map_relay;
pub(crate) mod promise;
pub(crate) mod proposal_relay;
