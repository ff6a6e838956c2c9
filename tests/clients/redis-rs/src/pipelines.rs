//! `appendNumbers` of node/common.mjs, with pipelines that each wait for the previous one.

use redis::cluster_async::ClusterConnection;
use redis::{AsyncCommands, RedisResult};

const KEY: &str = "{numbers}:redis-rs";
const PIPELINE_LENGTH: u64 = 50;

pub async fn append_numbers(mut connection: ClusterConnection, reads_other_keys: bool) -> RedisResult<()> {
    let input = std::thread::spawn(|| std::io::stdin().lines().count());
    let mut errors = Vec::new();
    println!("ready");
    for first_number in (0..).step_by(PIPELINE_LENGTH as usize).take_while(|_| !input.is_finished()) {
        let mut pipeline = redis::pipe();
        (first_number..first_number + PIPELINE_LENGTH).for_each(|number| _ = pipeline.rpush(KEY, number));
        errors.extend(pipeline.exec_async(&mut connection).await.err());
        if reads_other_keys {
            errors.extend(connection.exists::<_, bool>(format!("absent:{first_number}")).await.err());
        }
        std::thread::sleep(std::time::Duration::from_millis(2));
    }
    let numbers: Vec<u64> = connection.lrange(KEY, 0, -1).await?;
    let errors: Vec<_> = errors.iter().map(|error| format!("{:.200}", error.to_string())).collect();
    println!(r#"{{"numbers": {numbers:?}, "errors": {errors:?}}}"#);
    Ok(())
}
