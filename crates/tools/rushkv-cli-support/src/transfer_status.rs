//! Reads the part that each partition plays in a pair of clusters.

use anyhow::Context;
use rushkv_client::{Client, Reply, Request};
use rushkv_manager::admin::ClusterStatus;
use rushkv_resp::encode_request;
use rushkv_types::standby::{TransferReply, TransferRequest, TransferStatus, decode_message, encode_message};
use rushkv_types::{PartitionId, get_slot_range};

use crate::admin_client::AdminClient;

/// Returns the status of each of `partitions`, without its details.
pub async fn fetch_transfer_statuses(
    client: &AdminClient,
    status: &ClusterStatus,
    partitions: impl Iterator<Item = PartitionId>,
) -> anyhow::Result<Vec<TransferStatus>> {
    let (client, argument) =
        (Client::new(client.get_config().clone()), encode_message(&TransferRequest::ReadStatus));
    let start_call = |partition: PartitionId| {
        let (slot, mut commands) =
            (get_slot_range(partition, status.partitions.len() as u32).start, Vec::new());
        encode_request(
            &mut commands,
            &[b"RKV.PARTITION", partition.to_string().as_bytes(), b"TRANSFER", &argument],
        );
        (partition, client.submit_request(Request { slot, commands: &commands, ..Request::default() }))
    };
    let (calls, mut statuses): (Vec<_>, _) = (partitions.map(start_call).collect(), Vec::new());
    for (partition, call) in calls {
        let reply = call.await?.decode_reply();
        let transfer: Option<TransferReply> =
            reply.as_ref().and_then(Reply::as_bytes).and_then(decode_message);
        statuses
            .push(transfer.with_context(|| format!("partition {partition} has replied {reply:?}"))?.status);
    }
    Ok(statuses)
}
