//! The [`ObjectStore`] of a directory or of an S3-compatible bucket.

use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path as ObjectPath;
use object_store::{Certificate, ClientOptions, ObjectStoreExt, RetryConfig};
use rushkv_archive::{ArchiveError, ArchiveResult, ObjectStore};
use tokio::runtime::{Builder, Runtime};

/// A failed request is retried for this long. A server then tries again with the writes that have arrived meanwhile.
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_READS: usize = 32;

/// The file that says where a bucket is and how to access it. Nothing is taken from the environment.
#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields, rename_all = "kebab-case")]
struct BucketCredentials {
    access_key_id: String,
    secret_access_key: String,
    region: String,
    /// The default is the one of AWS for `region`.
    endpoint: Option<String>,
    /// A PEM file with further trusted certificates, relative to this file.
    ca_file: Option<PathBuf>,
}

/// An archive's store. Its calls block, and may be made from any thread.
pub struct ArchiveStore {
    location: String,
    store: Arc<dyn object_store::ObjectStore>,
    prefix: String,
    /// It is absent only during the drop.
    runtime: Option<Runtime>,
}

impl std::fmt::Debug for ArchiveStore {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.location)
    }
}

impl Drop for ArchiveStore {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

fn open_bucket(bucket: &str, path: &Path) -> anyhow::Result<Arc<dyn object_store::ObjectStore>> {
    // The error of the parser would quote the line, which may hold the secret.
    let credentials: BucketCredentials =
        toml::from_str(&fs::read_to_string(path)?).map_err(|error| anyhow::anyhow!("{}", error.message()))?;
    ensure!(
        !credentials.access_key_id.is_empty() && !credentials.secret_access_key.is_empty(),
        "access-key-id and secret-access-key must not be empty"
    );
    // It fails only if a provider is installed already.
    #[allow(deprecated, reason = "the ring provider lacks post-quantum key exchange; servers use it too")]
    rustls::crypto::ring::default_provider().install_default().ok();
    let mut options = ClientOptions::new().with_allow_http(true);
    if let Some(ca_file) = credentials.ca_file.map(|ca_file| path.with_file_name("").join(ca_file)) {
        let pem = fs::read(&ca_file).with_context(|| format!("cannot read {}", ca_file.display()))?;
        options = Certificate::from_pem_bundle(&pem)?
            .into_iter()
            .fold(options, ClientOptions::with_root_certificate);
    }
    // With both keys, the builder consults no other source of credentials, such as a metadata address.
    let mut builder = AmazonS3Builder::new()
        .with_access_key_id(credentials.access_key_id)
        .with_secret_access_key(credentials.secret_access_key)
        .with_region(credentials.region)
        .with_bucket_name(bucket)
        .with_client_options(options)
        .with_retry(RetryConfig { retry_timeout: RETRY_TIMEOUT, max_retries: 5, ..RetryConfig::default() });
    if let Some(endpoint) = credentials.endpoint {
        ensure!(
            ["http://", "https://"].iter().any(|scheme| endpoint.starts_with(scheme)),
            "the endpoint {endpoint} must start with https:// or http://"
        );
        builder = builder.with_endpoint(endpoint);
    }
    Ok(Arc::new(builder.build()?))
}

impl ArchiveStore {
    /// Opens `location`, which is `s3://BUCKET[/PREFIX]` with the file `credentials`, or a directory. It sends no request.
    /// With `may_create`, a missing directory is created for this user only.
    pub fn open(location: &str, credentials: Option<&Path>, may_create: bool) -> anyhow::Result<Self> {
        let (store, prefix): (Arc<dyn object_store::ObjectStore>, _) =
            match (location.split_once("://"), credentials) {
                (Some(("s3", rest)), Some(path)) => {
                    let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                    ensure!(!bucket.is_empty(), "{location} names no bucket");
                    (
                        open_bucket(bucket, path)
                            .with_context(|| format!("cannot use {}", path.display()))?,
                        prefix,
                    )
                }
                (Some(("s3", _)), None) => bail!("{location} needs --archive-credentials"),
                (Some(_), _) => bail!("the archive {location} is neither s3://BUCKET/PREFIX nor a directory"),
                (None, Some(_)) => {
                    bail!("the archive {location} is a directory, and takes no --archive-credentials")
                }
                (None, None) => {
                    let describe_error = || format!("cannot open the archive {location}");
                    if may_create {
                        DirBuilder::new()
                            .recursive(true)
                            .mode(0o700)
                            .create(location)
                            .with_context(describe_error)?;
                    }
                    (
                        Arc::new(
                            LocalFileSystem::new_with_prefix(location)
                                .with_context(describe_error)?
                                .with_fsync(true),
                        ),
                        "",
                    )
                }
            };
        let runtime =
            Builder::new_multi_thread().worker_threads(2).thread_name("object-store").enable_all().build()?;
        Ok(Self { location: location.to_owned(), store, prefix: prefix.to_owned(), runtime: Some(runtime) })
    }

    fn build_path(&self, name: &str) -> ObjectPath {
        ObjectPath::from(format!("{}/{name}", self.prefix))
    }

    /// Waits for `request` on another thread, because the caller's may be within a runtime.
    fn run_request<T: Send + 'static>(
        &self,
        request: impl Future<Output = object_store::Result<T>> + Send + 'static,
    ) -> ArchiveResult<T> {
        let (sender, receiver) = mpsc::channel();
        self.runtime
            .as_ref()
            .expect("the store is open")
            .spawn(async move { sender.send(request.await).ok() });
        let result = receiver.recv().expect("the runtime outlives its requests");
        result.map_err(|error| ArchiveError::Store(format!("{}: {error}", self.location)))
    }
}

fn ignore_absence<T>(result: object_store::Result<T>) -> object_store::Result<Option<T>> {
    match result {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        result => result.map(Some),
    }
}

impl ObjectStore for ArchiveStore {
    fn put_object(&self, name: &str, bytes: Vec<u8>) -> ArchiveResult<()> {
        let (store, path) = (self.store.clone(), self.build_path(name));
        self.run_request(async move { store.put(&path, bytes.into()).await.map(drop) })
    }

    fn get_objects(&self, names: &[String]) -> ArchiveResult<Vec<Option<Vec<u8>>>> {
        let read_object = |name: &String| {
            let (store, path) = (self.store.clone(), self.build_path(name));
            async move { ignore_absence(async { Ok(Vec::from(store.get(&path).await?.bytes().await?)) }.await) }
        };
        let reads: Vec<_> = names.iter().map(read_object).collect();
        self.run_request(stream::iter(reads).buffered(MAX_CONCURRENT_READS).try_collect())
    }

    fn list_objects(&self, directory: &str, offset: &str) -> ArchiveResult<Vec<(String, u64)>> {
        let (directory, offset) =
            (self.build_path(directory), self.build_path(&format!("{directory}/{offset}")));
        let objects = self.store.list_with_offset(Some(&directory), &offset);
        let objects =
            objects.map_ok(|object| (object.location.filename().unwrap_or_default().to_owned(), object.size));
        self.run_request(objects.try_collect())
    }

    fn delete_objects(&self, names: &[String]) -> ArchiveResult<()> {
        if names.is_empty() {
            return Ok(());
        }
        let paths: Vec<_> = names.iter().map(|name| Ok(self.build_path(name))).collect();
        let results = self.store.delete_stream(stream::iter(paths).boxed()).map(ignore_absence);
        self.run_request(results.try_for_each(async |_| Ok(())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bucket_without_both_keys_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let describe_error = |path: Option<&Path>| {
            format!("{:#}", ArchiveStore::open("s3://bucket", path, false).unwrap_err())
        };
        assert!(describe_error(None).contains("needs --archive-credentials"));
        for (keys, expected) in [
            ("secret-access-key = 'hidden'", "missing field `access-key-id`"),
            ("access-key-id = ''\nsecret-access-key = 'hidden'", "must not be empty"),
            ("access-key-id = 'id'\nsecret-access-key = hidden", "cannot use"),
        ] {
            let path = directory.path().join("credentials");
            fs::write(&path, format!("region = 'local'\n{keys}")).unwrap();
            let message = describe_error(Some(&path));
            assert!(message.contains(expected) && !message.contains("hidden"), "{message}");
        }
    }
}
