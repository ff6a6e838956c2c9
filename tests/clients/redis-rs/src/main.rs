//! The redis-rs program. test_clients.py describes its arguments and its protocol.

mod pipelines;

use std::collections::HashSet;
use std::error::Error;
use std::path::Path;
use std::time::Duration;

use redis::cluster::ClusterClient;
use redis::cluster_async::ClusterConnection;
use redis::cluster_read_routing::RandomReplicaStrategy;
use redis::{AsyncCommands, RedisResult, TlsCertificates};

fn create_client(addresses: &str, credentials: &Path, uses_replicas: bool) -> Result<ClusterClient, Box<dyn Error>> {
    let read_file = |name| std::fs::read_to_string(credentials.join(name)).map(|text| text.trim().to_owned());
    let builder = ClusterClient::builder(addresses.split(',').map(|address| format!("rediss://{address}")))
        .username(read_file("username")?)
        .password(read_file("password")?)
        .certs(TlsCertificates { client_tls: None, root_cert: Some(read_file("ca.pem")?.into_bytes()) })
        .connection_timeout(Duration::from_secs(1))
        .response_timeout(Duration::from_secs(1))
        .min_retry_wait(50)
        .max_retry_wait(200);
    Ok(if uses_replicas { builder.read_routing_strategy(RandomReplicaStrategy) } else { builder }.build()?)
}

async fn check_commands(connection: &mut ClusterConnection) -> RedisResult<()> {
    let () = connection.hset("{rs}:profile", "name", "Ada").await?;
    let profile: Vec<(String, String)> = connection.hgetall("{rs}:profile").await?;
    assert_eq!(profile, [("name".to_owned(), "Ada".to_owned())]);
    let mut transaction = redis::pipe();
    transaction.atomic().zadd("{rs}:inbox", "hello", 1.5).incr("{rs}:unread", 1);
    assert_eq!(transaction.query_async::<(i64, i64)>(connection).await?, (1, 1));
    assert_eq!(connection.zscore::<_, _, f64>("{rs}:inbox", "hello").await?, 1.5);
    let keys: Vec<_> = (0..100).map(|index| format!("rs:session:{index}")).collect();
    for key in &keys {
        let () = connection.set_ex(key, key, 600).await?;
    }
    assert_eq!(connection.mget::<_, Vec<String>>(&keys).await?, keys);
    assert_eq!(connection.keys::<_, HashSet<String>>("rs:session:*").await?.len(), keys.len());
    Ok(())
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().collect();
    let mode = arguments.get(3).map_or("", String::as_str);
    let client = create_client(&arguments[1], arguments[2].as_ref(), mode == "replicas")?;
    let mut connection = client.get_async_connection().await?;
    if matches!(mode, "reads" | "writes") {
        return Ok(pipelines::append_numbers(connection, mode == "reads").await?);
    }
    check_commands(&mut connection).await?;
    println!("ready");
    for line in std::io::stdin().lines() {
        let line = line?;
        // redis-rs has no scan of all servers, but sends KEYS to all.
        if line.starts_with("scan ") {
            println!("{}", connection.keys::<_, HashSet<String>>("*").await?.len());
            continue;
        }
        let (key, request_id) = line.split_once(' ').ok_or("expected a key and a request id")?;
        if key == "exec" {
            let result = redis::pipe().atomic().set(request_id, 1).query_async::<Option<((),)>>(&mut connection).await;
            println!("{}", result.map_or("error", |reply| reply.map_or("aborted", |_| "committed")));
            continue;
        }
        if key == "watch" {
            let () = redis::cmd("WATCH").arg(request_id).query_async(&mut connection).await?;
        }
        let command = match key {
            "get" | "watch" => redis::Cmd::get(request_id),
            _ => redis::cmd("RKV.ONCE").arg(&[key, request_id, "INCR", key]).clone(),
        };
        match command.query_async::<i64>(&mut connection).await {
            Ok(count) => println!("{count}"),
            Err(error) => {
                println!("error {error}");
                // A timeout does not make redis-rs reload the slot map, so it would stay with a frozen primary.
                if error.is_timeout()
                    && let Ok(new_connection) = client.get_async_connection().await
                {
                    connection = new_connection;
                }
            }
        }
    }
    Ok(())
}
