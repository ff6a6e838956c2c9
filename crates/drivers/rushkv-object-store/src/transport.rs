//! The HTTP client of a bucket. A request times out only if none of its bytes move, in either direction.
//!
//! The client of `object_store` counts a whole upload toward the timeout of the response.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use http_body::Frame;
use http_body_util::{BodyExt, StreamBody};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody,
    HttpService,
};
use tokio::sync::Notify;
use tokio::time::timeout;

/// The longest time in which a request neither sends nor receives a part of its body.
pub(crate) const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// The unit in which an upload reports its progress.
const UPLOAD_CHUNK_BYTES: usize = 16 << 10;

#[derive(Clone, Debug)]
pub(crate) struct Transport(reqwest::Client);

impl Transport {
    /// Creates a client that trusts `certificates` in addition to those of the system.
    pub(crate) fn new(certificates: Vec<reqwest::Certificate>) -> reqwest::Result<Self> {
        let builder = reqwest::Client::builder().user_agent("rushkv").connect_timeout(CONNECT_TIMEOUT);
        builder.tls_certs_merge(certificates).http1_only().build().map(Self)
    }
}

/// Returns an error whose kind makes `object_store` repeat an idempotent request.
fn convert_error(error: reqwest::Error) -> HttpError {
    let kind = if error.is_connect() { HttpErrorKind::Connect } else { HttpErrorKind::Request };
    // Only its sources name the cause, such as an untrusted certificate.
    HttpError::new_boxed(kind, format!("{:#}", anyhow::Error::from(error.without_url())).into())
}

fn create_timeout_error() -> HttpError {
    let message = format!("the request timed out: no progress for {PROGRESS_TIMEOUT:?}");
    HttpError::new_boxed(HttpErrorKind::Timeout, message.into())
}

fn convert_response(response: reqwest::Response) -> HttpResponse {
    http::Response::from(response).map(|body| {
        let frames = stream::try_unfold(body, |mut body| async move {
            let frame = timeout(PROGRESS_TIMEOUT, body.frame()).await.map_err(|_| create_timeout_error())?;
            Ok(frame.transpose().map_err(convert_error)?.map(|frame| (frame, body)))
        });
        HttpResponseBody::new(StreamBody::new(frames))
    })
}

#[async_trait::async_trait]
impl HttpService for Transport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let progress = Arc::new(Notify::new());
        let request = request.map(|body| {
            // The requests other than uploads have a short body, whose length reqwest must know.
            if let Some(bytes) = body.as_bytes() {
                return reqwest::Body::from(bytes.clone());
            }
            let chunks = body.into_data_stream().map_ok(|bytes| {
                let offsets = stream::iter((0..bytes.len()).step_by(UPLOAD_CHUNK_BYTES));
                offsets.map(move |start| Ok(bytes.slice(start..bytes.len().min(start + UPLOAD_CHUNK_BYTES))))
            });
            let progress = progress.clone();
            let frames = chunks.try_flatten().inspect(move |_: &Result<_, HttpError>| progress.notify_one());
            reqwest::Body::wrap(StreamBody::new(frames.map_ok(Frame::data)))
        });
        let response = self.0.execute(request.try_into().map_err(convert_error)?);
        tokio::select! {
            response = response => response.map(convert_response).map_err(convert_error),
            () = async { while timeout(PROGRESS_TIMEOUT, progress.notified()).await.is_ok() {} } => {
                Err(create_timeout_error())
            }
        }
    }
}

impl HttpConnector for Transport {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}
