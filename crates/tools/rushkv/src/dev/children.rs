//! The child processes of a development cluster.

use std::fs;
use std::process::Child;

use anyhow::Context;
use rushkv_chaos::{NodeDescription, create_child_command};
use rustix::process::Signal;

/// The children that are still running. Dropping the value ends them.
#[derive(Default)]
pub(super) struct Children(Vec<(usize, Child)>);

impl Children {
    /// Starts every node and records its `pid`. Call it on the main thread: the children are killed when
    /// the calling thread ends, so that they do not outlive a killed parent.
    pub fn start_nodes(nodes: &mut [NodeDescription]) -> anyhow::Result<Self> {
        let mut children = Self::default();
        for (index, node) in nodes.iter_mut().enumerate() {
            let child = start_node(node).with_context(|| format!("cannot start {}", node.name))?;
            node.pid = child.id();
            children.0.push((index, child));
        }
        Ok(children)
    }

    /// Reaps one child that has ended, and describes its end.
    pub fn reap_child(&mut self, nodes: &[NodeDescription]) -> Option<String> {
        let (position, status) = self
            .0
            .iter_mut()
            .enumerate()
            .find_map(|(position, (_, child))| Some((position, child.try_wait().ok()??)))?;
        let node = &nodes[self.0.swap_remove(position).0];
        let mut description =
            format!("{} ended ({status}); its log is {}", node.name, node.log_file.display());
        if status.code().is_some_and(|code| code != 0) {
            let log = fs::read_to_string(&node.log_file).unwrap_or_default();
            if let Some(line) = log.lines().rfind(|line| line.starts_with("error") || line.contains("ERROR"))
            {
                description += &format!("\n  {line}");
            }
        }
        Some(description)
    }
}

impl Drop for Children {
    /// When all nodes stop, none can take over primaries, and acknowledged writes are already durable.
    /// SIGKILL therefore loses nothing, and it also ends a frozen child.
    fn drop(&mut self) {
        self.0.iter_mut().for_each(|(_, child)| drop(child.kill()));
        self.0.iter_mut().for_each(|(_, child)| drop(child.wait()));
    }
}

fn start_node(node: &NodeDescription) -> std::io::Result<Child> {
    if let Some(path) = &node.fault_file {
        fs::write(path, "")?;
    }
    create_child_command(node.command[0].as_ref(), &node.log_file, Signal::KILL)?
        .args(&node.command[1..])
        .spawn()
}
