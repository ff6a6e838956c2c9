//! The TLS handshake of a client, which no memory budget counts, and which is therefore limited in time and size.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use rushkv_runtime::MAX_TLS_HANDSHAKE_BYTES;
use rushkv_runtime::security::NODE_CERTIFICATE_NAME;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf, Take};
use tokio_rustls::TlsAcceptor;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// Reads nothing at its limit. It reports no end there, because requests may already follow a complete handshake.
struct LimitedReader<Reader>(Take<Reader>);

impl<Reader: AsyncRead + Unpin> AsyncRead for LimitedReader<Reader> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.0.limit() == 0 { Poll::Pending } else { Pin::new(&mut self.0).poll_read(context, buffer) }
    }
}

/// Completes the handshake on `stream`, and also returns the server name that the client has sent.
/// One that exceeds [`MAX_TLS_HANDSHAKE_BYTES`] times out.
pub async fn accept_tls(
    acceptor: &TlsAcceptor,
    stream: impl AsyncRead + AsyncWrite,
) -> io::Result<(impl AsyncRead + AsyncWrite + Unpin, Option<String>)> {
    let (reader, writer) = tokio::io::split(stream);
    let stream = tokio::io::join(LimitedReader(reader.take(MAX_TLS_HANDSHAKE_BYTES as u64)), writer);
    let mut stream = tokio::time::timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await??;
    stream.get_mut().0.reader_mut().0.set_limit(u64::MAX);
    let server_name = stream.get_ref().1.server_name();
    // RushKV's own tools send the name that every node certificate has, which is no address.
    let server_name = server_name.filter(|&name| name != NODE_CERTIFICATE_NAME).map(str::to_owned);
    Ok((stream, server_name))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::io::AsyncWriteExt;
    use tokio_rustls::rustls::{ServerConfig, crypto::ring, server::ResolvesServerCertUsingSni};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn oversized_handshake_is_not_read() {
        #[allow(deprecated, reason = "the servers use the same provider")]
        let builder = ServerConfig::builder_with_provider(Arc::new(ring::default_provider()));
        let builder = builder.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let acceptor = TlsAcceptor::from(Arc::new(
            builder.with_cert_resolver(Arc::new(ResolvesServerCertUsingSni::new())),
        ));
        // A record of 16,000 bytes, which starts a ClientHello of 65,000.
        let record = [&[0x16, 3, 1, 0x3e, 0x80, 1, 0, 0xfd, 0xe8][..], &[0; 15_996]].concat();
        let (mut client, stream) = tokio::io::duplex(1 << 10);
        let (accept_result, write_result) =
            tokio::join!(accept_tls(&acceptor, stream), client.write_all(&record));
        assert_eq!(accept_result.err().map(|error| error.kind()), Some(io::ErrorKind::TimedOut));
        assert!(write_result.is_err(), "the whole record was read");
    }
}
