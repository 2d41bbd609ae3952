//! Non-blocking `SOCK_SEQPACKET` Unix sockets that carry descriptors.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;

use rustix::net::{
    self, AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags,
    SendAncillaryBuffer, SendAncillaryMessage, SendFlags, SocketAddrUnix, SocketFlags, SocketType,
};

/// Limit on the descriptors of one message.
pub const MAX_PACKET_DESCRIPTORS: usize = 32;

/// The kernel's limit on the descriptors of one packet. It closes those that a receiver cannot fit in
/// the receiving thread, which that can block.
const SCM_MAX_FD: usize = 253;
const CONTROL_SIZE: usize = rustix::cmsg_space!(ScmRights(SCM_MAX_FD));
const SOCKET_FLAGS: SocketFlags = SocketFlags::CLOEXEC.union(SocketFlags::NONBLOCK);

/// The process at the other end of a socket, as the kernel saw it at `connect` or `listen`.
#[derive(Clone, Debug)]
pub struct PeerCredentials {
    /// Zero if the peer is outside this process's pid namespace.
    pub pid: u32,
    pub uid: u32,
    pub gid: u32,
}

pub struct Packet {
    /// The sender's length, which exceeds the buffer if the packet was truncated. Zero at end of file.
    pub length: usize,
    pub descriptors: Vec<OwnedFd>,
    /// The kernel closed descriptors that exceeded `RLIMIT_NOFILE`.
    pub has_lost_descriptors: bool,
}

pub struct PacketListener(OwnedFd);

impl PacketListener {
    pub fn bind(path: &Path) -> io::Result<Self> {
        let socket = create_socket()?;
        net::bind(&socket, &SocketAddrUnix::new(path)?)?;
        net::listen(&socket, libc::SOMAXCONN)?;
        Ok(Self(socket))
    }

    pub fn accept(&self) -> io::Result<PacketSocket> {
        Ok(PacketSocket(net::accept_with(&self.0, SOCKET_FLAGS)?))
    }
}

impl AsFd for PacketListener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

pub struct PacketSocket(OwnedFd);

impl PacketSocket {
    /// See [`crate::private_descriptors::make_private`].
    pub fn into_private(self) -> Self {
        Self(crate::private_descriptors::make_private(self.0))
    }

    pub(crate) fn create_pair() -> io::Result<(Self, Self)> {
        let (first, second) =
            net::socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SOCKET_FLAGS, None)?;
        Ok((Self(first), Self(second)))
    }

    pub fn connect(path: &Path) -> io::Result<Self> {
        let socket = create_socket()?;
        net::connect(&socket, &SocketAddrUnix::new(path)?)?;
        Ok(Self(socket))
    }

    pub fn send_packet(&self, bytes: &[u8], descriptors: &[OwnedFd]) -> io::Result<()> {
        let descriptors: Vec<_> = descriptors.iter().map(AsFd::as_fd).collect();
        let mut space = [MaybeUninit::uninit(); CONTROL_SIZE];
        let mut control = SendAncillaryBuffer::new(&mut space);
        if !descriptors.is_empty() && !control.push(SendAncillaryMessage::ScmRights(&descriptors)) {
            return Err(io::ErrorKind::ArgumentListTooLong.into());
        }
        net::sendmsg(&self.0, &[IoSlice::new(bytes)], &mut control, SendFlags::NOSIGNAL)?;
        Ok(())
    }

    pub fn receive_packet(&self, buffer: &mut [u8]) -> io::Result<Packet> {
        let mut space = [MaybeUninit::uninit(); CONTROL_SIZE];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let flags = RecvFlags::CMSG_CLOEXEC | RecvFlags::TRUNC;
        let result = net::recvmsg(&self.0, &mut [IoSliceMut::new(buffer)], &mut control, flags)?;
        let mut descriptors = Vec::new();
        for message in control.drain() {
            if let RecvAncillaryMessage::ScmRights(rights) = message {
                descriptors.extend(rights);
            }
        }
        let has_lost_descriptors = result.flags.contains(ReturnFlags::CTRUNC);
        Ok(Packet { length: result.bytes, descriptors, has_lost_descriptors })
    }

    /// Whether the peer has yet to receive something that was sent.
    pub fn has_unread_output(&self) -> io::Result<bool> {
        let mut byte_count: libc::c_int = 0;
        // SAFETY: TIOCOUTQ writes one `c_int`.
        match unsafe { libc::ioctl(self.0.as_raw_fd(), libc::TIOCOUTQ, &raw mut byte_count) } {
            // The kernel keeps a count of 1 while it signals that the last packet was freed.
            0 => Ok(byte_count > 1),
            _ => Err(io::Error::last_os_error()),
        }
    }

    /// Makes the peer read end of file after the packets already sent.
    pub fn shut_down_output(&self) -> io::Result<()> {
        Ok(net::shutdown(&self.0, net::Shutdown::Write)?)
    }

    /// The peer's supplementary groups.
    pub fn get_peer_groups(&self) -> io::Result<Vec<u32>> {
        const MAX_GROUP_COUNT: u32 = 65_536;
        let mut groups = vec![0_u32; MAX_GROUP_COUNT as usize];
        let (value, mut length) = (groups.as_mut_ptr().cast(), MAX_GROUP_COUNT * 4);
        // SAFETY: SO_PEERGROUPS writes at most `length` bytes, the size of `groups`.
        if unsafe {
            libc::getsockopt(
                self.0.as_raw_fd(),
                libc::SOL_SOCKET,
                libc::SO_PEERGROUPS,
                value,
                &raw mut length,
            )
        } != 0
        {
            return Err(io::Error::last_os_error());
        }
        Ok(groups[..length as usize / 4].to_vec())
    }

    pub fn get_peer_credentials(&self) -> io::Result<PeerCredentials> {
        // rustix cannot represent pid 0.
        let mut credentials = libc::ucred { pid: 0, uid: 0, gid: 0 };
        let mut length = libc::socklen_t::try_from(size_of::<libc::ucred>()).map_err(io::Error::other)?;
        let value = (&raw mut credentials).cast();
        // SAFETY: SO_PEERCRED writes at most `length` bytes, the size of `credentials`.
        match unsafe {
            libc::getsockopt(self.0.as_raw_fd(), libc::SOL_SOCKET, libc::SO_PEERCRED, value, &raw mut length)
        } {
            0 => Ok(PeerCredentials {
                pid: credentials.pid.cast_unsigned(),
                uid: credentials.uid,
                gid: credentials.gid,
            }),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

impl From<OwnedFd> for PacketSocket {
    fn from(socket: OwnedFd) -> Self {
        Self(socket)
    }
}

impl From<PacketSocket> for OwnedFd {
    fn from(socket: PacketSocket) -> Self {
        socket.0
    }
}

impl AsFd for PacketSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

fn create_socket() -> io::Result<OwnedFd> {
    Ok(net::socket_with(AddressFamily::UNIX, SocketType::SEQPACKET, SOCKET_FLAGS, None)?)
}

/// Whether a send failed only because the socket is full or this uid has too many descriptors in flight.
pub fn is_send_retryable(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EAGAIN | libc::ETOOMANYREFS))
}

/// Like [`UnixStream::connect`], but fails instead of blocking when a stopped listener's backlog is full.
pub fn connect_stream(path: &Path) -> io::Result<UnixStream> {
    let socket = net::socket_with(AddressFamily::UNIX, SocketType::STREAM, SOCKET_FLAGS, None)?;
    net::connect(&socket, &SocketAddrUnix::new(path)?)?;
    let stream = UnixStream::from(socket);
    stream.set_nonblocking(false)?;
    Ok(stream)
}
