//! The feature version, which selects the formats that the nodes of a cluster write and send.
//!
//! A new release keeps to the cluster's version, so it can be rolled back. A finalization raises the version in two steps:
//!
//! 1. The managers commit the *prepared* version. Each node stores it, so that older releases refuse its directory. A server
//!    registers only after it has done so.
//! 2. When all nodes have reported that, the managers commit the *active* version. Only then are new formats used.
//!
//! Nodes learn the active version at different times, so only senders and writers check it.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::extension::{Extension, Extensions};
use crate::frame::FrameError;

/// A set of stored formats and messages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FeatureVersion(pub u8);

impl FeatureVersion {
    /// The formats of release 0.3.0.
    pub const V0: Self = Self(0);
    /// The formats of release 0.4.0.
    pub const V1: Self = Self(1);
    /// The formats of release 0.5.0.
    pub const V2: Self = Self(2);
    /// The highest version that this build supports, and that of a new cluster.
    pub const LATEST: Self = Self::V2;

    /// Fails unless a node whose highest version is `self` supports the `required` version of `subject`.
    pub fn check_support(self, required: Self, subject: &str) -> Result<(), String> {
        if required <= self {
            return Ok(());
        }
        Err(format!(
            "{subject} has feature version {required}, but this release supports at most version {self}; run a newer \
             release"
        ))
    }
}

impl fmt::Display for FeatureVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The versions of a cluster. Neither decreases, and `active` never exceeds `prepared`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterVersions {
    /// The version that a node must support and store.
    pub prepared: FeatureVersion,
    /// The version whose formats nodes may use.
    pub active: FeatureVersion,
}

impl Extension for ClusterVersions {
    const TAG: &'static str = "map-feature-version";
}

impl ClusterVersions {
    /// Returns the versions in `extensions`. A cluster that has none is at version 0.
    pub fn read_from(extensions: &Extensions) -> Result<Self, FrameError> {
        let versions: Self = extensions.get()?.unwrap_or_default();
        (versions.active <= versions.prepared)
            .then_some(versions)
            .ok_or(FrameError::InvalidExtension(Self::TAG))
    }

    /// Stores the versions in `extensions`, unless both are 0.
    pub fn write_to(self, extensions: &mut Extensions) {
        if self.has_extensible_storage() {
            extensions.set(&self);
        }
    }

    /// Returns whether nodes store extensions, in formats that release 0.3.0 refuses.
    pub fn has_extensible_storage(self) -> bool {
        self.prepared >= FeatureVersion::V1
    }

    /// Returns the higher value of each version.
    #[must_use]
    pub fn merge_with(self, other: Self) -> Self {
        Self { prepared: self.prepared.max(other.prepared), active: self.active.max(other.active) }
    }
}

/// What a server or a manager reports about itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeVersions {
    /// The highest version that the process supports.
    pub supported: FeatureVersion,
    /// The prepared version in its directory.
    pub stored: FeatureVersion,
}

impl Extension for NodeVersions {
    const TAG: &'static str = "node-version";
}

impl NodeVersions {
    /// Returns the versions in `extensions`. Release 0.3.0 sends none.
    pub fn read_from(extensions: &Extensions) -> Result<Self, FrameError> {
        Ok(extensions.get()?.unwrap_or_default())
    }

    /// Returns the extensions that report these versions.
    pub fn build_extensions(self) -> Extensions {
        match self.supported {
            FeatureVersion::V0 => Extensions::default(),
            _ => Extensions::default().with(&self),
        }
    }
}

/// Marks the heartbeat reply that stops a server of release 0.3.0. Later releases ignore that reply.
#[derive(Serialize, Deserialize)]
pub struct ReleaseRefusal;

impl Extension for ReleaseRefusal {
    const TAG: &'static str = "release-refusal";
}
