//! The floor's lock across processes. This binary has one test, so that no other holds a lock at a fork.

#![cfg(all(unix, feature = "native"))]
#![allow(unsafe_code)]

#[path = "../src/native/floor_lock.rs"]
mod floor_lock;

use std::io::{self, Read};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, mem, process, thread};

use crate::floor_lock::lock_floor;

/// The child exits without running any destructor of the parent's values.
fn fork_child(run: impl FnOnce()) -> libc::pid_t {
    // SAFETY: the only other thread, the test harness's, holds no lock that the child takes.
    let child_pid = unsafe { libc::fork() };
    assert!(child_pid >= 0);
    if child_pid == 0 {
        let result = catch_unwind(AssertUnwindSafe(run));
        // SAFETY: `_exit` has no preconditions.
        unsafe { libc::_exit(result.is_err().into()) };
    }
    child_pid
}

#[track_caller]
fn assert_child_succeeds(child_pid: libc::pid_t) {
    let mut status = 0;
    // SAFETY: `status` outlives the call.
    assert_eq!(unsafe { libc::waitpid(child_pid, &mut status, 0) }, child_pid);
    assert_eq!(status, 0, "the child has panicked");
}

fn increment_counter(path: &Path) {
    let count: u32 = fs::read_to_string(path).unwrap().parse().unwrap();
    fs::write(path, (count + 1).to_string()).unwrap();
}

/// Each of three processes has two threads for each of two floors, and one that locks as release 0.3.0 does.
fn check_mutual_exclusion(directory: &Path) {
    let paths = ["first", "second"].map(|name| directory.join(name));
    paths.iter().for_each(|path| fs::write(path, "0").unwrap());
    let run_writer = |path: &Path, is_legacy: bool| {
        for _ in 0..100 {
            if is_legacy {
                let file = fs::File::create(path.with_added_extension("lock")).unwrap();
                file.lock().unwrap();
                increment_counter(path);
            } else {
                let _lock = lock_floor(path).unwrap();
                increment_counter(path);
            }
        }
    };
    let run_writers = || {
        thread::scope(|scope| {
            for (path, is_legacy) in paths.iter().flat_map(|path| [(path, false), (path, false), (path, true)]) {
                scope.spawn(move || run_writer(path, is_legacy));
            }
        });
    };
    [(); 3].map(|()| fork_child(run_writers)).into_iter().for_each(assert_child_succeeds);
    assert_eq!(paths.map(|path| fs::read_to_string(path).unwrap()), ["900", "900"]);
}

fn check_release_after_fork(directory: &Path) {
    let (mut reader, writer) = io::pipe().unwrap();
    let mut writer = Some(writer);
    let lock = lock_floor(&directory.join("pool")).unwrap();
    let child_pid = fork_child(|| {
        drop(writer.take());
        _ = reader.read(&mut [0]);
    });
    let names = ["pool.lock".to_owned(), format!("pool.locks/{}", process::id())];
    let files = names.map(|name| fs::File::open(directory.join(name)).unwrap());
    assert!(files.iter().all(|file| file.try_lock().is_err()));
    drop(lock);
    assert!(files.iter().all(|file| file.try_lock().is_ok()));
    drop(writer);
    assert_child_succeeds(child_pid);
}

/// Only the file of a process that does not exist is removed, and only if it is not locked.
fn check_file_removal(directory: &Path) {
    let floor_path = directory.join("removal");
    drop(lock_floor(&floor_path).unwrap());
    let paths = [1, i32::MAX - 1, i32::MAX].map(|id| directory.join(format!("removal.locks/{id}")));
    let files = paths.each_ref().map(|path| fs::File::create(path).unwrap());
    files[1].lock().unwrap();
    drop(lock_floor(&floor_path).unwrap());
    assert_eq!(paths.map(|path| path.exists()), [true, true, false]);
}

fn check_exit_after_fork(directory: &Path) {
    let path = directory.join("daemon");
    let (mut reader, writer) = io::pipe().unwrap();
    let mut writer = Some(writer);
    assert_child_succeeds(fork_child(|| {
        drop(writer.take());
        mem::forget(lock_floor(&path).unwrap());
        // The daemon keeps the inherited descriptors until `writer` is closed.
        fork_child(|| _ = reader.read(&mut [0]));
    }));
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || sender.send(lock_floor(&path).is_ok()));
    assert_eq!(receiver.recv_timeout(Duration::from_secs(60)), Ok(true));
}

#[test]
fn lock_excludes_every_writer_and_ends_with_its_process() {
    let directory = tempfile::tempdir().unwrap();
    check_mutual_exclusion(directory.path());
    check_release_after_fork(directory.path());
    check_file_removal(directory.path());
    check_exit_after_fork(directory.path());
}
