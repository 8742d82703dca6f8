#include "tools/launch/local_cluster.hpp"

#include <fmt/format.h>
#include <sched.h>
#include <sys/wait.h>

#include <boost/json.hpp>
#include <csignal>
#include <mutex>
#include <thread>

#include "base/os/file.hpp"
#include "client/rest/connection.hpp"
#include "tools/launch/process_group.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

constexpr Duration status_timeout = 2s;
constexpr Duration time_to_stop = 3s;

// Neighbours' shares overlap, so that a busy box can borrow from a quiet one.
std::string share_of_cores(std::size_t box, std::size_t boxes) {
    cpu_set_t allowed{};
    ::sched_getaffinity(0, sizeof allowed, &allowed);
    std::vector<int> cores;
    for (int core = 0; core < CPU_SETSIZE; ++core) {
        if (CPU_ISSET(core, &allowed)) cores.push_back(core);
    }
    std::vector<int> share(std::min(cores.size(), cores.size() / boxes + 7));
    for (std::size_t i = 0; i < share.size(); ++i) share[i] = cores[(box * cores.size() / boxes + i) % cores.size()];
    return fmt::format("{}", fmt::join(share, ","));
}

}  // namespace

struct LocalCluster::LocalBox {
    BoxConfig config;
    std::mutex mutex;
    std::shared_ptr<ProcessGroup> group;  // Null unless the box is meant to be running.
    bool frozen = false;

    std::shared_ptr<ProcessGroup> current() {
        const std::lock_guard lock(mutex);
        return group;
    }
    std::shared_ptr<ProcessGroup> replace(std::shared_ptr<ProcessGroup> next) {
        const std::lock_guard lock(mutex);
        frozen = false;
        return std::exchange(group, std::move(next));
    }
    void set_frozen(bool value) {
        const std::lock_guard lock(mutex);
        frozen = value;
        if (group) group->signal_all(value ? SIGSTOP : SIGCONT);
    }
    bool is_awake() {
        const std::lock_guard lock(mutex);
        return group && !frozen && !group->wait({});
    }
};

LocalCluster::LocalCluster(Options options) : options_(std::move(options)), folder_(options_.folder) {
    const bool is_new = !folder_.holds_cluster();
    if (is_new) folder_.init(options_.spec);
    find_new_boxes();
    if (!is_new || !options_.adjust) return;
    for (const auto& box : boxes_) {
        options_.adjust(box->config);
        folder_.save_config(box->config);
    }
}

LocalCluster::~LocalCluster() {
    stop_all();
}

void LocalCluster::find_new_boxes() {
    cluster_file_ = load_cluster_file(folder_.cluster_file());
    const std::vector<BoxId> known = boxes();
    for (BoxConfig& config : folder_.load_configs()) {
        if (std::ranges::find(known, config.self) != known.end()) continue;
        boxes_.emplace_back(std::make_unique<LocalBox>())->config = std::move(config);
    }
}

void LocalCluster::start_all() {
    for (const BoxId box : boxes()) {
        if (!is_running(box)) start(box);
    }
}

void LocalCluster::stop_all() {
    // Every host hears it before any is waited for, so that none starts a failover for the others.
    for (const auto& box : boxes_) {
        if (const auto group = box->current()) group->signal_leader(box->is_awake() ? SIGINT : SIGKILL);
    }
    const Instant deadline = steady_now() + time_to_stop;
    for (const auto& box : boxes_) {
        if (const auto group = box->replace(nullptr)) std::ignore = group->wait(deadline - steady_now());
    }
}

void LocalCluster::start(BoxId box) {
    if (is_running(box)) throw std::runtime_error(fmt::format("box {} is running already", name(box)));
    std::vector<std::string> words = options_.prefix ? options_.prefix(box) : std::vector<std::string>{};
    words.insert(words.end(), {options_.program, "host", "--config", folder_.config(name(box)), "--data", data(box),
                               "--allow-volatile-data"});
    if (options_.share_out_cores) words.insert(words.end(), {"--cpus", share_of_cores(box, boxes_.size())});
    const os::Command command{.program = words.front(), .arguments = {words.begin() + 1, words.end()}};
    at(box).replace(std::make_shared<ProcessGroup>(command, log(box)));
}

void LocalCluster::freeze(BoxId box) {
    at(box).set_frozen(true);
}

void LocalCluster::thaw(BoxId box) {
    at(box).set_frozen(false);
}

void LocalCluster::kill(BoxId box) {
    const auto group = at(box).replace(nullptr);
    if (!group) return;
    group->signal_all(SIGKILL);
    while (!group->wait(1s)) continue;
}

void LocalCluster::restart(BoxId box) {
    kill(box);
    start(box);
}

void LocalCluster::wipe(BoxId box) {
    kill(box);
    std::filesystem::remove_all(data(box));
}

int LocalCluster::shut_down(BoxId box, Duration timeout) {
    const auto group = at(box).replace(nullptr);
    if (!group) throw std::runtime_error(fmt::format("box {} is not running", name(box)));
    group->signal_leader(SIGTERM);
    const std::optional<int> status = group->wait(timeout);
    if (!status) throw std::runtime_error(fmt::format("box {} did not drain in time:\n{}", name(box), log_tail(box)));
    return *status;
}

std::optional<std::string> LocalCluster::unexpected_exit(BoxId box) const {
    const auto group = at(box).current();
    const std::optional<int> status = group ? group->wait({}) : std::nullopt;
    if (!status) return std::nullopt;
    return os::describe_exit(*status);
}

// A box that is asked for the status opens a link to every other, so in a large cluster only one box is asked for it.
// The others need only show that they serve.
std::optional<std::string> LocalCluster::find_ailment() const {
    constexpr std::size_t most_that_all_give_their_status = 16;
    bool wants_status = true;
    for (const BoxId box : boxes()) {
        if (!at(box).is_awake()) continue;
        const bool gives_status = std::exchange(wants_status, boxes_.size() <= most_that_all_give_their_status);
        try {
            const rest::Response response =
                rest::Connection(cluster_file_, endpoint(box), status_timeout)
                    .call({.target = gives_status ? "/v1/status" : "/v1/ping"}, status_timeout);
            if (!response.ok() || (gives_status && !is_healthy(response.json())))
                return fmt::format("{} says {}", name(box), response.body);
        } catch (const rest::Unreachable& error) {
            return error.what();
        }
    }
    if (std::ranges::none_of(boxes_, &LocalBox::is_awake)) return "no box is running";
    return std::nullopt;
}

// Just after a kill the cluster still calls itself healthy, since it has not noticed yet.
bool LocalCluster::is_healthy(const boost::json::value& status) const {
    const auto agrees = [&](const boost::json::value& listed) {
        const boost::json::string& state = listed.at("state").as_string();
        const auto box =
            std::ranges::find(boxes_, std::string_view(listed.at("name").as_string()),
                              [&](const auto& local) { return std::string_view(name(local->config.self)); });
        return box == boxes_.end() || state == "drained" || state == "removed" ||
               (*box)->is_awake() == (state != "down");
    };
    return status.at("healthy").as_bool() && std::ranges::all_of(status.at("boxes").as_array(), agrees);
}

void LocalCluster::wait_healthy(Duration timeout, const std::function<bool()>& give_up) const {
    const Instant deadline = steady_now() + timeout;
    while (const auto ailment = find_ailment()) {
        for (const BoxId box : boxes()) {
            if (const auto exit = unexpected_exit(box)) {
                throw std::runtime_error(fmt::format("box {} ended with {}. The end of {}:\n{}", name(box), *exit,
                                                     log(box).string(), log_tail(box)));
            }
        }
        if (give_up && give_up()) return;
        if (steady_now() > deadline)
            throw std::runtime_error("the cluster did not become healthy in time: " + *ailment);
        std::this_thread::sleep_for(20ms);
    }
}

std::vector<BoxId> LocalCluster::boxes() const {
    std::vector<BoxId> ids;
    ids.reserve(boxes_.size());
    for (const auto& box : boxes_) ids.push_back(box->config.self);
    return ids;
}

bool LocalCluster::is_running(BoxId box) const {
    return pid(box) != 0;
}

pid_t LocalCluster::pid(BoxId box) const {
    const auto group = at(box).current();
    return group && !group->wait({}) ? group->leader() : 0;
}

std::vector<pid_t> LocalCluster::pids(BoxId box) const {
    const auto group = at(box).current();
    return group && !group->wait({}) ? group->members() : std::vector<pid_t>{};
}

const BoxConfig& LocalCluster::config(BoxId box) const {
    return at(box).config;
}

BoxId LocalCluster::box_named(std::string_view name) const {
    for (const BoxId box : boxes()) {
        if (this->name(box) == name) return box;
    }
    throw std::runtime_error(fmt::format("{} has no box named {}", folder_.path().string(), name));
}

std::string LocalCluster::log_tail(BoxId box) const {
    constexpr std::size_t most_bytes = 3000;
    if (!std::filesystem::exists(log(box))) return {};
    const std::string text = os::read_file(log(box));
    return text.size() <= most_bytes ? text : text.substr(text.find('\n', text.size() - most_bytes) + 1);
}

LocalCluster::LocalBox& LocalCluster::at(BoxId box) const {
    const auto found = std::ranges::find(boxes_, box, [](const auto& local) { return local->config.self; });
    if (found == boxes_.end()) throw std::runtime_error(fmt::format("{} has no box {}", folder_.path().string(), box));
    return **found;
}

}  // namespace tandem
