//! The [`ObjectStore`] of a directory or of an S3-compatible bucket.

mod directory;
mod transport;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3Builder;
use object_store::path::Path as ObjectPath;
use object_store::{ObjectStoreExt, RetryConfig};
use rushkv_archive::{ArchiveError, ArchiveResult, ObjectStore, PROGRESS_DIRECTORY};
use rushkv_types::WallTime;
use tokio::runtime::{Builder, Runtime};

use self::directory::Directory;
use self::transport::Transport;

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

enum Backend {
    Bucket(Arc<dyn object_store::ObjectStore>),
    Directory(Directory),
}

/// An archive's store. Its calls block, and may be made from any thread.
pub struct ArchiveStore {
    location: String,
    backend: Backend,
    prefix: String,
    /// The form of `prefix` under which the objects are, once that is known.
    root: OnceLock<ObjectPath>,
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
    let mut certificates = Vec::new();
    if let Some(ca_file) = credentials.ca_file.map(|ca_file| path.with_file_name("").join(ca_file)) {
        let pem = fs::read(&ca_file).with_context(|| format!("cannot read {}", ca_file.display()))?;
        certificates = reqwest::Certificate::from_pem_bundle(&pem)?;
    }
    // With both keys, the builder consults no other source of credentials, such as a metadata address.
    let mut builder = AmazonS3Builder::new()
        .with_access_key_id(credentials.access_key_id)
        .with_secret_access_key(credentials.secret_access_key)
        .with_region(credentials.region)
        .with_bucket_name(bucket)
        .with_allow_http(true)
        .with_http_connector(Transport::new(certificates)?)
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
    /// With `may_create`, a directory may be unavailable now, and its first use creates it.
    pub fn open(location: &str, credentials: Option<&Path>, may_create: bool) -> anyhow::Result<Self> {
        let (backend, prefix) = match (location.split_once("://"), credentials) {
            (Some(("s3", rest)), Some(path)) => {
                let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                ensure!(!bucket.is_empty(), "{location} names no bucket");
                let store =
                    open_bucket(bucket, path).with_context(|| format!("cannot use {}", path.display()))?;
                (Backend::Bucket(store), prefix)
            }
            (Some(("s3", _)), None) => bail!("{location} needs --archive-credentials"),
            (scheme, _) if scheme.is_some() || location.starts_with("s3:") => {
                bail!("the archive {location} is neither s3://BUCKET/PREFIX nor a directory")
            }
            (_, Some(_)) => {
                bail!("the archive {location} is a directory, and takes no --archive-credentials")
            }
            (_, None) => {
                if !may_create {
                    fs::read_dir(location).with_context(|| format!("cannot open the archive {location}"))?;
                }
                (Backend::Directory(Directory::new(location.into())), "")
            }
        };
        let runtime =
            Builder::new_multi_thread().worker_threads(2).thread_name("object-store").enable_all().build()?;
        Ok(Self {
            location: location.to_owned(),
            backend,
            prefix: prefix.to_owned(),
            root: OnceLock::new(),
            runtime: Some(runtime),
        })
    }

    fn get_store(&self) -> ArchiveResult<Arc<dyn object_store::ObjectStore>> {
        match &self.backend {
            Backend::Bucket(store) => Ok(store.clone()),
            Backend::Directory(directory) => {
                directory.get_store().map_err(|error| self.convert_error(&error))
            }
        }
    }

    fn convert_error(&self, error: &dyn std::fmt::Display) -> ArchiveError {
        ArchiveError::Store(format!("{}: {error}", self.location))
    }

    /// Returns the prefix as it is written, unless only its percent-encoded form has an archive. Release 0.4.0 wrote that one.
    fn find_root(&self) -> ArchiveResult<ObjectPath> {
        let encoded = ObjectPath::from(self.prefix.as_str());
        let segments: Vec<_> = self.prefix.split('/').filter(|segment| !segment.is_empty()).collect();
        let Some(literal) = ObjectPath::parse(segments.join("/")).ok().filter(|literal| *literal != encoded)
        else {
            return Ok(encoded);
        };
        // The policy of the bucket may permit only one of them.
        let find_archive = |root: &ObjectPath| {
            let mut objects = self.get_store()?.list(Some(&root.clone().join(PROGRESS_DIRECTORY)));
            self.run_request(async move {
                match objects.try_next().await {
                    Err(error @ object_store::Error::PermissionDenied { .. }) => Ok(Err(error)),
                    result => result.map(|object| Ok(object.is_some())),
                }
            })
        };
        let has_literal_archive = find_archive(&literal)?;
        if matches!(has_literal_archive, Ok(true)) {
            return Ok(literal);
        }
        match (has_literal_archive, find_archive(&encoded)?) {
            (_, Ok(true)) => Ok(encoded),
            (Ok(_), _) => Ok(literal),
            (Err(error), _) => Err(self.convert_error(&error)),
        }
    }

    fn build_path(&self, name: &str) -> ArchiveResult<ObjectPath> {
        let root = match self.root.get() {
            Some(root) => root,
            None => self.find_root().map(|root| self.root.get_or_init(|| root))?,
        };
        Ok(root.parts().chain(ObjectPath::from(name).parts()).collect())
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
        result.map_err(|error| self.convert_error(&error))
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
        let (store, path) = (self.get_store()?, self.build_path(name)?);
        self.run_request(async move { store.put(&path, bytes.into()).await.map(drop) })
    }

    fn get_objects(&self, names: &[String]) -> ArchiveResult<Vec<Option<Vec<u8>>>> {
        let store = self.get_store()?;
        let read_object = |name: &String| {
            let (store, path) = (store.clone(), self.build_path(name)?);
            let read = async move { Ok(Vec::from(store.get(&path).await?.bytes().await?)) };
            Ok(async { ignore_absence(read.await) })
        };
        let reads = names.iter().map(read_object).collect::<ArchiveResult<Vec<_>>>()?;
        self.run_request(stream::iter(reads).buffered(MAX_CONCURRENT_READS).try_collect())
    }

    fn list_objects(&self, directory: &str, offset: &str) -> ArchiveResult<Vec<(String, u64)>> {
        if let Backend::Directory(root) = &self.backend {
            return root
                .list_files(directory, offset)
                .map_err(|error| self.convert_error(&format!("{directory}: {error}")));
        }
        let (directory, offset) =
            (self.build_path(directory)?, self.build_path(&format!("{directory}/{offset}"))?);
        let objects = self.get_store()?.list_with_offset(Some(&directory), &offset);
        let objects =
            objects.map_ok(|object| (object.location.filename().unwrap_or_default().to_owned(), object.size));
        self.run_request(objects.try_collect())
    }

    fn read_modification_time(&self, name: &str) -> ArchiveResult<Option<WallTime>> {
        let (store, path) = (self.get_store()?, self.build_path(name)?);
        let object = self.run_request(async move { ignore_absence(store.head(&path).await) })?;
        Ok(object.and_then(|object| object.last_modified.timestamp_millis().try_into().ok()))
    }

    fn delete_objects(&self, names: &[String]) -> ArchiveResult<()> {
        if names.is_empty() {
            return Ok(());
        }
        let paths =
            names.iter().map(|name| self.build_path(name).map(Ok)).collect::<ArchiveResult<Vec<_>>>()?;
        let results = self.get_store()?.delete_stream(stream::iter(paths).boxed()).map(ignore_absence);
        self.run_request(results.try_for_each(async |_| Ok(())))
    }
}

#[cfg(test)]
mod bucket_tests;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unavailable_directory_fails_only_its_requests() {
        let directory = tempfile::tempdir().unwrap();
        let (parent, location) = (directory.path().join("share"), directory.path().join("share/archive"));
        fs::write(&parent, "").unwrap();
        let store = ArchiveStore::open(location.to_str().unwrap(), None, true).unwrap();
        assert!(store.put_object("log/1", vec![1]).is_err() && store.list_objects("log", "").is_err());
        fs::remove_file(&parent).unwrap();
        store.put_object("log/1", vec![1]).unwrap();
        assert_eq!(store.list_objects("log", "").unwrap(), [("1".to_owned(), 1)]);
        assert!(store.read_modification_time("log/1").unwrap().is_some());
    }

    #[test]
    fn listing_fails_if_an_object_cannot_be_examined() {
        let directory = tempfile::tempdir().unwrap();
        let store = ArchiveStore::open(directory.path().to_str().unwrap(), None, false).unwrap();
        for name in ["log/1", "log/3"] {
            store.put_object(name, Vec::new()).unwrap();
        }
        std::os::unix::fs::symlink("2", directory.path().join("log/2")).unwrap();
        assert!(store.list_objects("log", "").is_err());
        assert_eq!(store.list_objects("log", "2").unwrap(), [("3".to_owned(), 0)]);
    }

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
