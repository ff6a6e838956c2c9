//! The expiry of the node certificate.

use std::path::Path;
use std::process::Command;
use std::time::{Duration, SystemTime};

use anyhow::ensure;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};

use crate::common::{BINARY, Cluster, ClusterSettings, Role, TIMEOUT, create_memory_directory, wait_until};

const DAY: Duration = Duration::from_secs(86_400);

fn issue_certificate(directory: &Path, authority: &CertifiedIssuer<'_, KeyPair>, lifetime: Duration) {
    let (mut parameters, key) =
        (CertificateParams::new(["rushkv".to_owned()]).unwrap(), KeyPair::generate().unwrap());
    parameters.not_after = (SystemTime::now() + lifetime).into();
    std::fs::write(directory.join("node/node.pem"), parameters.signed_by(&key, authority).unwrap().pem())
        .unwrap();
    std::fs::write(directory.join("node/node.key"), key.serialize_pem()).unwrap();
}

#[test]
fn status_names_the_servers_whose_certificate_expires_until_they_reload_a_later_one() {
    let temporary_directory = create_memory_directory();
    let directory = temporary_directory.path().join("credentials");
    assert!(
        Command::new(BINARY)
            .args(["credentials", "create"])
            .arg(&directory)
            .output()
            .unwrap()
            .status
            .success()
    );
    let mut parameters = CertificateParams::default();
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    parameters.distinguished_name.push(DnType::CommonName, "authority");
    let authority = CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap();
    for name in ["node/ca.pem", "clients/admin/ca.pem"] {
        std::fs::write(directory.join(name), authority.pem()).unwrap();
    }
    issue_certificate(&directory, &authority, DAY);
    let extra_arguments = vec![format!("--credentials={}", directory.display())];
    let settings = ClusterSettings { server_count: 3, extra_arguments, ..ClusterSettings::default() };
    let cluster =
        Cluster::start(BINARY.as_ref(), &temporary_directory.path().join("cluster"), settings).unwrap();
    let servers: Vec<_> =
        cluster.list_nodes(Role::Server).iter().map(|name| cluster.get_node(name)).collect();

    issue_certificate(&directory, &authority, 30 * DAY);
    for reloaded_count in 0..=servers.len() {
        let require_warning = || {
            let mut command = cluster.create_tool_command("admin");
            let output =
                command.arg("--credentials").arg(directory.join("clients/admin")).arg("status").output()?;
            let text = String::from_utf8(output.stdout)?;
            ensure!(text.contains(&servers[0].address), "{}", String::from_utf8_lossy(&output.stderr));
            let warning = text.lines().find(|warning| warning.contains("expires within 24 h"));
            for (index, server) in servers.iter().enumerate() {
                let is_named = warning.is_some_and(|warning| warning.contains(&server.address));
                ensure!(is_named == (index >= reloaded_count), "{text}");
            }
            Ok(())
        };
        wait_until(TIMEOUT, require_warning).unwrap();
        if let Some(server) = servers.get(reloaded_count) {
            // SAFETY: the process belongs to this test.
            assert_eq!(unsafe { libc::kill(server.pid as i32, libc::SIGHUP) }, 0);
        }
    }
}
