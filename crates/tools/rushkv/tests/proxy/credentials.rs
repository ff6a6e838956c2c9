//! The files of a proxy's credentials.

use std::path::Path;
use std::process::Command;

use anyhow::ensure;
use rushkv_client::{ClientConfig, Connection};

use crate::common::{BINARY, Cluster, ClusterSettings, TIMEOUT, wait_until};
use crate::support::Proxy;

fn create_credentials(directory: &Path) {
    assert!(
        Command::new(BINARY)
            .args(["credentials", "create"])
            .arg(directory)
            .output()
            .unwrap()
            .status
            .success()
    );
}

#[test]
fn sidecar_reloads_its_authorities_from_files_with_a_byte_order_mark() {
    let directory = tempfile::tempdir().unwrap();
    let (secrets, other_secrets) = (directory.path().join("secrets"), directory.path().join("other"));
    create_credentials(&secrets);
    create_credentials(&other_secrets);
    let extra_arguments = vec![format!("--credentials={}", secrets.display())];
    let settings = ClusterSettings { server_count: 3, extra_arguments, ..ClusterSettings::default() };
    let cluster = Cluster::start(BINARY.as_ref(), &directory.path().join("cluster"), settings).unwrap();
    let sidecar_directory = secrets.join("clients/default");
    let copy_with_mark = |source: &Path, name: &str| {
        let text = std::fs::read_to_string(source.join(name)).unwrap().replace('\n', "\r\n");
        std::fs::write(sidecar_directory.join(name), format!("\u{feff}{text}")).unwrap();
    };
    copy_with_mark(&sidecar_directory, "username");
    copy_with_mark(&sidecar_directory, "password");
    copy_with_mark(&other_secrets.join("node"), "ca.pem");
    let arguments = ["--reply-timeout=300", "--sidecar-credentials", sidecar_directory.to_str().unwrap()];
    let sidecar = Proxy::start(&cluster, &arguments);
    assert!(sidecar.connect().execute_command("SET k 1").starts_with('-'));

    copy_with_mark(&secrets.join("node"), "ca.pem");
    sidecar.send_signal(libc::SIGHUP);
    let require_write = || {
        let reply = sidecar.connect().execute_command("SET k 2");
        ensure!(reply == "OK", "{reply}");
        Ok(())
    };
    wait_until(TIMEOUT, require_write).unwrap();
}

#[tokio::test]
async fn proxy_serves_over_tls_without_the_peer_secret_and_the_users() {
    let directory = tempfile::tempdir().unwrap();
    let (secrets, proxy_directory) = (directory.path().join("secrets"), directory.path().join("proxy"));
    create_credentials(&secrets);
    std::fs::create_dir(&proxy_directory).unwrap();
    for name in ["ca.pem", "node.pem", "node.key"] {
        std::fs::copy(secrets.join("node").join(name), proxy_directory.join(name)).unwrap();
    }
    let extra_arguments = vec![format!("--credentials={}", secrets.display())];
    let settings = ClusterSettings { server_count: 3, extra_arguments, ..ClusterSettings::default() };
    let cluster = Cluster::start(BINARY.as_ref(), &directory.path().join("cluster"), settings).unwrap();
    let proxy = Proxy::start(&cluster, &["--credentials", proxy_directory.to_str().unwrap()]);
    let mut config = ClientConfig::new(vec![proxy.address.clone()]);
    config.load_credentials(&secrets.join("clients/default")).unwrap();
    let mut connection = Connection::open_any(&config).await.unwrap();
    assert_eq!(connection.execute_command(&["SET", "k", "1"]).await.unwrap().as_error(), None);
    config.settings.credentials = None;
    assert!(Connection::open_any(&config).await.err().unwrap().to_string().starts_with("NOAUTH"));
}
