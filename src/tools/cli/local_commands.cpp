#include "tools/cli/local_commands.hpp"
#include "module/library.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <boost/json.hpp>
#include <csignal>
#include <thread>

#include "base/os/child.hpp"
#include "base/os/error.hpp"
#include "base/os/standard_output.hpp"
#include "client/rest/client.hpp"
#include "control/map_journal.hpp"
#include "io/config/founding_mark.hpp"
#include "tools/cli/migration/old_data.hpp"
#include "tools/cli/moment.hpp"
#include "tools/cli/supervisor.hpp"
#include "tools/cli/terminal.hpp"
#include "tools/replay/logged_inputs.hpp"
#include "tools/replay/narrator.hpp"
#include "tools/replay/replay.hpp"

namespace tandem::cli {
namespace {

namespace json = boost::json;
using namespace std::chrono_literals;

// In a child, because loading a module runs its code. The child says what is wrong.
void check_module(const std::filesystem::path& module) {
    if (module.empty()) return;
    if (!std::filesystem::is_regular_file(module)) {
        throw std::runtime_error(fmt::format("there is no module at {}; name one with --module", module.string()));
    }
    if (os::Child({this_program(), {"check-first-module", module}}).wait() != 0) {
        throw std::runtime_error(fmt::format("{} cannot be used as a module", module.string()));
    }
}

void announce(const ClusterFolder& folder, const UpOptions& options) {
    const ClusterFile cluster = load_cluster_file(folder.cluster_file());
    if (options.json) {
        return say_json({{"status", "up"},
                         {"cluster", folder.cluster_file().string()},
                         {"endpoints", json::value_from(cluster.endpoints)}});
    }
    say("Tandem is up, with {}. The dashboard is at {}/", count_of(cluster.endpoints.size(), "box", "boxes"),
        cluster.endpoints.front());
    say("  export TANDEM_CLUSTER={}", folder.cluster_file().string());
    say("  tandem status");
    say("Stop it with {}tandem down --dir {}", options.detach ? "" : "Ctrl-C or ", folder.path().string());
}

int report_start(const ClusterFolder& folder, const UpOptions& options, bool healthy) {
    if (healthy) {
        announce(folder, options);
        return EXIT_SUCCESS;
    }
    complain(
        fmt::format("the cluster runs, but is not healthy. To see why, read the logs in {} or run\n"
                    "tandem status --cluster {}",
                    folder.path().string(), folder.cluster_file().string()));
    return EXIT_FAILURE;
}

// The hosts would wait, and say why only in their logs.
void require_some_data(const LocalCluster& cluster) {
    const auto has_data = [&](BoxId box) { return !read_journaled_map(cluster.data(box)).empty(); };
    BoxConfig config = cluster.config(cluster.boxes().front());
    config.folder = cluster.folder().path();
    const auto mark = FoundingMark(config).find();
    if (!mark || std::ranges::any_of(cluster.boxes(), has_data)) return;
    throw std::runtime_error("no box has any data. " + advice_for_lost_disks(mark));
}

bool has_every_box(const json::value& status, const std::vector<BoxConfig>& configs) {
    const auto is_missing = [&](const json::value& box) {
        const auto is_this = [&](const BoxConfig& config) {
            return box.at("name").as_string() == config.boxes[config.self].name;
        };
        return box.at("state") == "down" && std::ranges::any_of(configs, is_this);
    };
    return status.at("healthy").as_bool() && std::ranges::none_of(status.at("boxes").as_array(), is_missing);
}

// Empty if the supervisor ends instead, as it does when it has no box left.
std::optional<bool> revive(const ClusterFolder& folder, pid_t supervisor) {
    const std::vector<BoxConfig> configs = folder.load_configs();
    ::kill(supervisor, Supervisor::revive_signal);
    ClusterFile one_box = load_cluster_file(folder.cluster_file());
    const auto is_whole_by = [&](const BoxConfig& config) {
        one_box.endpoints = {endpoint_of(config.boxes[config.self])};
        try {
            return has_every_box(rest::Client(one_box, 2s).get("/v1/status"), configs);
        } catch (const rest::Unreachable&) {
            return false;
        }
    };
    for (const Instant deadline = steady_now() + Supervisor::time_to_start; steady_now() < deadline;) {
        std::this_thread::sleep_for(100ms);
        if (Supervisor::find(folder) != supervisor) return std::nullopt;
        if (std::ranges::all_of(configs, is_whole_by)) return true;
    }
    return false;
}

// Returns in the child, with a pipe on which it says whether it is healthy. The parent prints that and ends, so
// output that cannot be written does not take the cluster down.
os::Fd fork_and_wait_for_start(const ClusterFolder& folder, const UpOptions& options) {
    // A caller that waits for an inherited pipe to close must not be kept waiting by the daemon.
    ::close_range(STDERR_FILENO + 1, ~0U, 0);
    std::array<int, 2> ends{};
    os::checked(::pipe2(ends.data(), O_CLOEXEC), "cannot create a pipe");
    const os::Fd reader(ends[0]);
    os::Fd writer(ends[1]);
    const pid_t child = os::checked(::fork(), "cannot fork");
    if (child == 0) return writer;
    writer.reset();
    bool healthy = false;
    if (::read(reader.get(), &healthy, 1) != 1) {
        ::waitpid(child, nullptr, 0);
        ::_exit(EXIT_FAILURE);
    }
    const int status = report_start(folder, options, healthy);
    os::flush_standard_output();
    ::_exit(status);
}

void leave_terminal(const ClusterFolder& folder, os::Fd parent, bool healthy) {
    ::setsid();
    const os::File nothing("/dev/null", O_RDONLY);
    const os::File log(folder.path() / "up.log", O_WRONLY | O_CREAT | O_APPEND);
    ::dup2(nothing.fd(), STDIN_FILENO);
    ::dup2(log.fd(), STDOUT_FILENO);
    ::dup2(log.fd(), STDERR_FILENO);
    os::checked(::write(parent.get(), &healthy, 1), "cannot report the start");
}

}  // namespace

int new_project(const std::filesystem::path& folder, Language language, bool json) {
    write_new_project(folder, installation_prefix(), language);
    if (json) {
        say_json({{"project", std::filesystem::absolute(folder).string()}});
    } else {
        say("Wrote a project. {} says how to build, test and run it.", (folder / "README.md").string());
    }
    return EXIT_SUCCESS;
}

int list_inputs(const std::vector<std::filesystem::path>& data, const std::string& since) {
    const WallTime from = parse_moment(since, local_now());
    if (const WallTime complete = list_logged_inputs(data, from, say_line); complete > from) {
        complain(fmt::format("the journals may lack inputs from before {}", time_text(complete)));
    }
    return EXIT_SUCCESS;
}

int replay(const ReplayArguments& arguments, const std::filesystem::path& cluster_file, bool json) {
    std::vector<std::filesystem::path> data = arguments.data;
    if (data.empty() && !cluster_file.empty()) {
        for (const auto& entry :
             std::filesystem::directory_iterator(std::filesystem::absolute(cluster_file).parent_path())) {
            if (entry.path().extension() == ".data") data.push_back(entry.path());
        }
    }
    if (data.empty()) {
        throw std::runtime_error(
            "replay reads a box's disk. Run it with --data PATH on a box that `tandem inspect` lists");
    }
    forget_environment();  // As a node does.
    ReplayOptions options{.process = arguments.process,
                          .json = json,
                          .run_faults = arguments.run_faults,
                          .say = say_line,
                          .warn = [](std::string_view doubt) { complain(doubt); }};
    const WallTime now = local_now();
    if (arguments.at) options.at = parse_moment(*arguments.at, now);
    if (arguments.since) options.since = parse_moment(*arguments.since, now);
    if (options.at && options.since > options.at) throw std::runtime_error("--since must not be later than --at");
    replay_from_disk(data, options);
    return EXIT_SUCCESS;
}

int init(const ClusterFolder& folder, const ClusterSpec& spec, bool json) {
    check_module(spec.module);
    folder.init(spec);
    if (json) {
        json::array configs;
        for (const BoxAddress& box : spec.boxes) configs.emplace_back(folder.config(box.name).string());
        say_json({{"cluster", folder.cluster_file().string()}, {"configs", configs}});
        return EXIT_SUCCESS;
    }
    const std::string module = spec.module.empty() ? "" : " and " + spec.module.filename().string();
    say("Wrote a cluster of {} boxes to {}", spec.boxes.size(), folder.path().string());
    say("Copy each box's .toml file{} to one folder on that box, and run there:", module);
    say("  tandem host --config {0}.toml --data /var/lib/tandem/{0}", spec.boxes.front().name);
    say("Operators need cluster.json. Keep authority.key off the boxes: only `tandem box add` needs it.");
    return EXIT_SUCCESS;
}

int init_for_kubernetes(const ClusterFolder& folder, const ClusterSpec& spec, const kubernetes::Deployment& deployment,
                        bool json) {
    check_module(spec.module);
    folder.init(spec);
    kubernetes::write_manifests(folder, deployment);
    const std::string manifests = kubernetes::manifests_file(folder).string();
    if (json) {
        say_json({{"cluster", folder.cluster_file().string()}, {"manifests", manifests}});
        return EXIT_SUCCESS;
    }
    say("Wrote a cluster of {} boxes to {}. Keep that folder private, since it has the keys.", spec.boxes.size(),
        folder.path().string());
    if (!spec.module.empty() && spec.module != grid_module())
        say("The image must have your module as /usr/lib/tandem/{}.", spec.module.filename().string());
    say("Choose the volumes' size at the end of tandem.yaml. Then, once the namespace {} exists:",
        deployment.in_namespace);
    say("  kubectl apply -f {}", manifests);
    say("  kubectl -n {0} rollout status statefulset/{1}", deployment.in_namespace, kubernetes::stateful_set);
    return EXIT_SUCCESS;
}

int up(const ClusterFolder& folder, const UpOptions& options) {
    if (const auto supervisor = Supervisor::find(folder)) {
        UpOptions detached = options;
        detached.detach = true;
        if (const auto healthy = revive(folder, *supervisor)) return report_start(folder, detached, *healthy);
    }
    if (!folder.holds_cluster()) {
        check_module(options.spec.module);
    } else {
        const LocalCluster cluster({.folder = folder.path()});
        require_some_data(cluster);
        for (const BoxId box : cluster.boxes())
            refuse_old_data(cluster.data(box), cluster.config(box), "--dir " + folder.path().string());
        if (!options.json)
            say("Resuming the cluster in {}, with the boxes, ports and code that it had.", folder.path().string());
    }
    os::Fd parent = options.detach ? fork_and_wait_for_start(folder, options) : os::Fd();
    Supervisor supervisor(folder, options.spec);
    const Supervisor::Start start = supervisor.start();
    if (start == Supervisor::Start::interrupted) return EXIT_FAILURE;
    if (const bool healthy = start == Supervisor::Start::healthy; parent) {
        leave_terminal(folder, std::move(parent), healthy);
    } else {
        report_start(folder, options, healthy);
    }
    supervisor.run();
    return EXIT_SUCCESS;
}

int down(const ClusterFolder& folder, bool json) {
    if (!folder.holds_cluster()) throw std::runtime_error(fmt::format("{} holds no cluster", folder.path().string()));
    const auto supervisor = Supervisor::find(folder);
    if (supervisor) {
        const os::Fd process(static_cast<int>(::syscall(SYS_pidfd_open, *supervisor, 0)));
        os::checked(::kill(*supervisor, SIGTERM), "cannot stop process {}", *supervisor);
        constexpr std::chrono::milliseconds patience = 60s;
        pollfd ended{process.get(), POLLIN, 0};
        if (process && ::poll(&ended, 1, patience.count()) != 1) {
            throw std::runtime_error(fmt::format("process {} has not stopped; killing it ends every box", *supervisor));
        }
    }
    if (json) {
        say_json({{"status", "down"}, {"was_running", supervisor.has_value()}});
    } else {
        say("{} `tandem up --dir {}` resumes it.", supervisor ? "Stopped the cluster." : "The cluster is not running.",
            folder.path().string());
    }
    return EXIT_SUCCESS;
}

}  // namespace tandem::cli
