//! Has the kernel end a member's streams to a peer that has fallen silent.
//!
//! When a peer is removed, etcd waits for its writes to that peer, and meanwhile sends nothing to any other. If the peer
//! has let the socket's buffer fill, the member neither leads nor votes for several seconds, just when the quorum can
//! least spare it. etcd has no setting for that, so the node sets `TCP_USER_TIMEOUT` on its child's sockets.
//! See journal/a-removal-that-blocks.md.

use std::fs::DirEntry;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{OwnedFd, RawFd};
use std::time::Duration;

use rustix::io::Errno;
use rustix::net::getsockname;
use rustix::net::sockopt::set_tcp_user_timeout;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

/// How long bytes are sent again in vain. etcd writes to an idle stream every 1.7 s, so with this the stream has ended by
/// the time that its peer is [given up](seamline_protocol::voters::SILENCE_MAX). A peer that is alive opens another.
const UNACKNOWLEDGED_MAX: Duration = Duration::from_secs(1);

/// Sets that limit on the member's listener for peers, whose later connections inherit it, and on those that it has.
/// etcd writes its streams only to connections that it has accepted.
pub fn limit_waits(member: u32, peer_port: u16) -> io::Result<()> {
    let process = pidfd_open(Pid::from_raw(member as i32).ok_or(Errno::SRCH)?, PidfdFlags::empty())?;
    for entry in std::fs::read_dir(format!("/proc/{member}/fd"))? {
        let Some(number) = number_of_socket(&entry?) else { continue };
        match pidfd_getfd(&process, number, PidfdGetfdFlags::empty()) {
            Ok(socket) if port_of(&socket) == Some(peer_port) => {
                set_tcp_user_timeout(&socket, UNACKNOWLEDGED_MAX.as_millis() as u32)?;
            }
            Ok(_) | Err(Errno::BADF) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}

/// Files are left alone, since to close a copy of one can wait for its disk.
fn number_of_socket(descriptor: &DirEntry) -> Option<RawFd> {
    let is_socket = std::fs::read_link(descriptor.path()).ok()?.to_str()?.starts_with("socket:");
    descriptor.file_name().to_str().filter(|_| is_socket)?.parse().ok()
}

fn port_of(socket: &OwnedFd) -> Option<u16> {
    Some(SocketAddr::try_from(getsockname(socket).ok()?).ok()?.port())
}
