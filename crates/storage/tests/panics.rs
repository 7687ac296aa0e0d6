//! The panic hook belongs to the whole process, so each case runs this program again.

use std::{env, os::unix::process::ExitStatusExt, process::Command};

use gridshift_storage::panics::{abort_outside_boundaries, catch, catch_async, outside_boundary};

const SIGABRT: i32 = 6;
const IS_CHILD: &str = "GRIDSHIFT_TEST_CHILD";

/// Runs `case` under the hook in a process of its own, and returns the signal that ended that.
fn signal_after(case: impl Future<Output = ()>) -> Option<i32> {
    if env::var_os(IS_CHILD).is_some() {
        abort_outside_boundaries();
        let runtime = tokio::runtime::Builder::new_current_thread().build();
        runtime.expect("a runtime").block_on(case);
        std::process::exit(0);
    }
    let test = std::thread::current().name().expect("a test's thread has its name").to_owned();
    let mut child = Command::new("sh");
    child.args(["-c", r#"ulimit -c 0; exec "$0" --exact "$1""#]).env(IS_CHILD, "1");
    let output = child.arg(env::current_exe().expect("a program")).arg(test).output();
    let status = output.expect("the child starts").status;
    assert!(status.success() || status.signal().is_some(), "{status}");
    status.signal()
}

#[test]
fn a_panic_inside_a_boundary_becomes_an_error() {
    let case = async {
        let work = async {
            tokio::task::yield_now().await;
            panic!("chunk {}", 7);
        };
        assert_eq!(catch_async(work).await.unwrap_err().to_string(), "chunk 7");
    };
    assert_eq!(signal_after(case), None);
}

#[test]
fn a_panic_in_any_other_task_aborts_the_process() {
    // The boundary is suspended, on the same thread, while the other task runs.
    let case = async { drop(catch_async(tokio::spawn(async { panic!() })).await) };
    assert_eq!(signal_after(case), Some(SIGABRT));
}

#[test]
fn a_panic_in_shared_state_aborts_even_under_a_boundary() {
    let case = async { drop(catch(|| outside_boundary(|| panic!()))) };
    assert_eq!(signal_after(case), Some(SIGABRT));
}
