//! How `serve` reads its options and its file, observed through `--check`.

use std::fs;

use serde_json::json;

use crate::support::{Outcome, read_packaged_config, run_coldpool};

fn check_file(content: impl AsRef<[u8]>) -> Outcome {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, content).unwrap();
    run_coldpool(["serve", "--check", "--config", file.path().to_str().unwrap()])
}

/// Passes `budget` as an option and in a file.
fn check_budget(budget: &str) -> [Outcome; 2] {
    let from_option = run_coldpool(["serve", "--check", "--domain=a", &format!("--budget={budget}")]);
    [from_option, check_file(format!("budget = {budget:?}\n[[domain]]\nname = 'a'"))]
}

#[test]
fn every_spelling_of_a_size_is_binary() {
    for text in ["8G", "8g", "8GB", "8GiB", "8Gi", "8 gib", " 8 GiB ", "8192M", "0.0078125T", "8589934592"] {
        for outcome in check_budget(text) {
            assert_eq!(outcome.parse_json()["budget"], 8_u64 << 30, "{text:?}");
        }
    }
    assert_eq!(
        check_file("budget = 8_589_934_592\ndomain = [{name = 'a'}]").parse_json()["budget"],
        8_u64 << 30
    );
}

#[test]
fn a_percentage_budget_refers_to_mem_total() {
    let meminfo = fs::read_to_string("/proc/meminfo").unwrap();
    let total_kibibytes: u64 = meminfo.split_whitespace().nth(1).unwrap().parse().unwrap();
    for outcome in ["75%", "75 %", "75.0%"].into_iter().flat_map(check_budget) {
        assert_eq!(outcome.parse_json()["budget"], total_kibibytes * 768);
    }
}

#[test]
fn an_ambiguous_or_impossible_size_is_refused_with_its_value() {
    for text in [
        "8",
        "8192",
        "0.75",
        "1,5G",
        "1 5G",
        "8 gigs",
        "-8G",
        "150%",
        "-5%",
        "NaN%",
        "8G%",
        "",
        "99999999999T",
    ] {
        for outcome in check_budget(text) {
            outcome.assert_failure(&format!("{text:?}"));
        }
    }
}

#[test]
fn a_file_sets_every_key_whatever_its_line_endings() {
    let spill_directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let spill_path = spill_directory.path();
    let text = format!(
        "runtime_dir = '/run/other'\nbudget = '8G'\nmode = 'observe'\nencoder_threads = '3'\n\
         settle_after = '90s'\nmax_stall = '1.5%'\nmetrics_address = '127.0.0.1:9847'\n\
         spill_dir = {spill_path:?}\nspill_free_floor = '1M'\nspill_thin = true\n\
         max_overcommit = 1.5\nmetrics_detailed = true\n\
         [[domain]]\nname = 'a'\nusers = ['root', 1001, '1002']\ngroups = ['root', 36]\nquota = '25%'\n\
         [[domain]]\nname = 'b'\nisolate_vms = false\nmax_stall = '1%'\n"
    );
    let expected = json!({
        "runtime_dir": "/run/other", "budget": 8_u64 << 30, "mode": "observe", "encoder_threads": 3,
        "settle_after": "1m 30s", "max_stall": "1.5%", "metrics_address": "127.0.0.1:9847",
        "spill_dir": spill_path, "spill_free_floor": 1 << 20, "spill_thin": true,
        "max_overcommit": 1.5, "metrics_detailed": true, "bases": [],
        "domain": [
            {"name": "a", "users": [0, 1001, 1002], "groups": [0, 36], "quota": 2_u64 << 30, "isolate_vms": true,
                "bases": null, "max_stall": null},
            {"name": "b", "users": [], "groups": [], "quota": null, "isolate_vms": false, "bases": null,
                "max_stall": "1%"},
        ],
    });
    for variant in [text.replace('\n', "\r\n"), format!("\u{feff}{text}"), text] {
        assert_eq!(check_file(variant).parse_json(), expected);
    }
}

#[test]
fn an_error_in_the_file_is_named() {
    let domain = "[[domain]]\nname = 'a'";
    for (text, expected) in [
        (format!("budgte = '8G'\n{domain}"), "unknown field `budgte`"),
        (format!("budget = '8G'\n{domain}\nmode = 'off'"), "unknown field `mode`"),
        (format!("budget = 8G\n{domain}"), "must be quoted"),
        (format!("budget = 8\n{domain}"), "has no unit"),
        (format!("budget = '8M'\n{domain}"), "outside the supported range"),
        (format!("budget = '0.75'\n{domain}"), "such as 75%"),
        (domain.to_owned(), "missing field `budget`"),
        ("budget =\u{a0}'8G'".to_owned(), "budget =<no-break space>'8G'"),
        ("budget = '8G'\nencoder_threads = 0".to_owned(), "not a count above 0"),
        ("budget = 0.75".to_owned(), "such as 75%"),
        ("budget = '200T'".to_owned(), "a budget of 200.0 TiB exceeds the host's"),
        ("budget = '8G'\nisolate_vms = true".to_owned(), "unknown field `isolate_vms`"),
        ("budget = '8G'\nmax_overcommit = 2".to_owned(), "without spill_dir"),
        (format!("budget = '8G'\n{domain}\n{domain}"), "twice"),
        (
            format!("budget = '8G'\n{domain}\nusers = ['no-such-user']"),
            "user \"no-such-user\" does not exist",
        ),
        (format!("budget = '8G'\n{domain}\ngroups = [4294967296]"), "group \"4294967296\" does not exist"),
        (format!("budget = '8G'\nsettle_after = '5M'\n{domain}"), "M means months"),
        (format!("budget = '8G'\nsettle_after = 300\n{domain}"), "not a duration"),
        (format!("budget = '8G'\nspill_thin = true\n{domain}"), "without spill_dir"),
        (format!("budget = '8G'\nspill_dir = 'spill'\n{domain}"), "absolute path"),
        ("budget = '8G'\n[[domain]]\nname = '../a'".to_owned(), "domain name \"../a\""),
        ("#".repeat(5 << 20), "exceeds the limit"),
    ] {
        check_file(text).assert_failure(expected);
    }
}

#[test]
fn without_a_declared_domain_the_default_one_isolates_its_vms() {
    let expected = json!([{"name": "default", "users": [], "groups": [], "quota": null, "isolate_vms": true, "bases": null, "max_stall": null}]);
    let from_option = run_coldpool(["serve", "--check", "--budget=1G"]);
    for outcome in [from_option, check_file("budget = '1G'"), check_file("budget = '1G'\ndomain = []")] {
        assert_eq!(outcome.parse_json()["domain"], expected);
    }
    let declared = run_coldpool(["serve", "--check", "--budget=1G", "--domain=default"]).parse_json();
    assert_eq!(declared["domain"][0]["isolate_vms"], false);
}

#[test]
fn the_overcommit_limit_is_a_factor_or_a_percentage() {
    let check_limit = |value: &str| {
        let directory = env!("CARGO_TARGET_TMPDIR");
        check_file(format!("budget = '1G'\nspill_dir = {directory:?}\nmax_overcommit = {value}"))
    };
    for value in ["2", "2.0", "'2'", "'2x'", "'200%'", "' 200 % '"] {
        assert_eq!(check_limit(value).parse_json()["max_overcommit"], 2.0, "{value}");
    }
    for value in ["0", "0.5", "-2", "200", "nan", "inf", "'50%'", "'1,5'", "'2G'"] {
        check_limit(value).assert_failure("is not a factor from 1 to 99");
    }
}

#[test]
fn options_are_not_silently_overridden_by_a_file() {
    run_coldpool(["serve", "--config=/dev/null", "--budget=8G"]).assert_failure("cannot be used with");
}

#[test]
fn the_packaged_file_is_closed_isolates_and_overcommits_and_its_examples_are_valid() {
    let spill_directory = env!("CARGO_TARGET_TMPDIR");
    let text = read_packaged_config(spill_directory.as_ref());
    let config = check_file(&text).parse_json();
    assert_eq!(config["metrics_address"], json!(null));
    assert_eq!(config["domain"], check_file("budget = '1G'").parse_json()["domain"]);
    assert_eq!((&config["max_overcommit"], &config["spill_thin"]), (&json!(2.0), &json!(false)));
    let file_system = rustix::fs::statvfs(spill_directory).unwrap();
    let expected_floor_bytes = file_system.f_blocks * file_system.f_frsize / 10;
    assert!(config["spill_free_floor"].as_u64().unwrap().abs_diff(expected_floor_bytes) <= 1, "{config}");

    let lines = text.lines().filter(|line| !line.starts_with("# ")).map(|line| line.trim_start_matches('#'));
    let uncommented = lines.collect::<Vec<_>>().join("\n").replace("kvm", "root");
    assert_eq!(check_file(uncommented).parse_json()["metrics_address"], "127.0.0.1:9847");
}

#[test]
fn check_refuses_a_socket_that_a_start_could_not_create() {
    for (domain, expected_text) in [
        (format!("name = '{}'", "x".repeat(90)), "107 bytes"),
        (format!("name = 'a', users = [{}]", u32::MAX), "4294967295"),
        (format!("name = 'a', groups = {:?}", Vec::from_iter(0..9000)), "users and groups"),
    ] {
        check_file(format!("budget = '1G'\ndomain = [{{{domain}}}]")).assert_failure(expected_text);
    }
}
