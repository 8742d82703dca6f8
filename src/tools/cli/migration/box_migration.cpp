#include "tools/cli/migration/box_migration.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <boost/json.hpp>
#include <csignal>
#include <thread>

#include "cluster/map/map_codec.hpp"
#include "control/map_journal.hpp"
#include "io/config/first_token.hpp"
#include "tools/cli/migration/new_bases.hpp"
#include "tools/cli/migration/old_data.hpp"
#include "tools/launch/installation.hpp"

namespace tandem::cli {
namespace {

// Boxes with old data take turns to give the orders, or each would cause a round of its own.
constexpr std::chrono::milliseconds turn_to_order{500};
constexpr int turns_to_order = 8;
// The figures in a status are up to a second old, and every box must get to see the others' last ones.
constexpr std::chrono::seconds stay_after_orders{2};
// In this time any box with old data has had its turn.
constexpr std::chrono::seconds stay_without_orders{10};

// The addresses are always the box's own, so that a TANDEM_CLUSTER of another cluster can lead nowhere else.
ClusterFile access_for(const BoxConfig& config, const std::filesystem::path& config_file,
                       const SessionOptions& session) {
    ClusterFile cluster{.endpoints = {endpoint_of(config.boxes.at(config.self))}, .ca = config.keys.ca};
    const bool has_own_token = !config.admin_token.starts_with(hashed_token_mark);
    if (has_own_token) cluster.token = config.admin_token;
    const ClusterFolder around(std::filesystem::absolute(config_file).parent_path());
    if (!session.cluster_file.empty() || around.holds_cluster()) {
        const ClusterFile given =
            load_cluster_file(session.cluster_file.empty() ? around.cluster_file() : session.cluster_file);
        cluster.token = given.token;
        cluster.ca += given.ca;
    }
    if (!session.token.empty()) cluster.token = session.token;
    return cluster;
}

// The host of a run that has just been killed may take a moment to end.
os::File lock_when_free(const std::filesystem::path& data) {
    for (const Instant deadline = steady_now() + std::chrono::seconds(3);;) {
        try {
            return os::lock_folder(data);
        } catch (const std::exception&) {
            if (steady_now() >= deadline) throw;
            std::this_thread::sleep_for(std::chrono::milliseconds(50));
        }
    }
}

}  // namespace

BoxMigration::BoxMigration(BoxToMigrate box, SessionOptions session)
    : box_(std::move(box)),
      session_(std::move(session)),
      config_(load_box_config(box_.config_file)),
      cluster_(access_for(config_, box_.config_file, session_)),
      old_data_(find_old_data(box_.data, config_)) {}

MapPtr BoxMigration::stored_map() const {
    return decode_map(read_journaled_map(box_.data));
}

// Only a cluster that the previous release founded has a hash in place of its token.
bool BoxMigration::may_be_needed() const {
    const MapPtr map = stored_map();
    return !cluster_.token.empty() && (map == nullptr || map->protocol <= oldest_protocol);
}

void BoxMigration::start() {
    if (!std::filesystem::exists(previous_program())) {
        throw std::runtime_error(fmt::format(
            "this takes Tandem {}, and {} is missing. `make install` and `make package` build it, but only in a "
            "checkout that has the project's git history",
            previous_version, previous_program().string()));
    }
    if (cluster_.token.empty()) {
        throw std::runtime_error(fmt::format("{} has only the hash of the admin token. Give --token or --cluster",
                                             box_.config_file.string()));
    }
    if (std::filesystem::exists(box_.data)) {
        const os::File lock = lock_when_free(box_.data);
        vouch_for_absent_boxes();
    }
    const MapPtr map = stored_map();
    version_at_start_ = map ? map->version : 0;
    has_orders_ = false;
    quiet_since_ = last_served_ = steady_now();

    os::Command command{previous_program(), {"host", "--config", box_.config_file, "--data", box_.data}};
    command.arguments.insert(command.arguments.end(), box_.host_options.begin(), box_.host_options.end());
    std::optional<os::File> log;
    if (!box_.log.empty()) log.emplace(box_.log, O_WRONLY | O_CREAT | O_APPEND);
    const int output = log ? log->fd() : STDERR_FILENO;
    command.descriptors = {{output, STDOUT_FILENO}, {output, STDERR_FILENO}};
    host_.emplace(command);
}

// The previous release raises the protocol before its own only once the map shows every box with that release, so one
// box that is down would hold up all. This says so of each in advance. The coordinator corrects it for any box that
// runs an earlier program, and one that starts with such a program after the upgrade exits.
void BoxMigration::vouch_for_absent_boxes() const {
    const MapPtr stored = stored_map();
    if (!stored || stored->protocol != oldest_protocol - 1) return;
    Map map = *stored;
    for (Box& box : map.boxes) box.equipment.protocol = oldest_protocol;
    if (map != *stored) MapJournal(box_.data, config_).write(encode_map(map));
}

std::optional<boost::json::value> BoxMigration::ask_own_status() const {
    constexpr unsigned unauthorized = 401;
    const std::optional<rest::Response> answer =
        statuses_at(cluster_, cluster_.endpoints, std::chrono::seconds(2)).front();
    if (answer && answer->status == unauthorized) {
        throw std::runtime_error(
            fmt::format("{} refuses the token ({}). Give an admin's with --token", name(), answer->problem()));
    }
    return answer && answer->ok() ? std::optional(answer->json()) : std::nullopt;
}

void BoxMigration::follow_erasures(const Map& map) {
    if (map.protocol < oldest_protocol) version_at_start_ = map.version;  // Earlier bases are of no use.
    std::uint32_t renewed_shards = 0;
    ErasureNumber latest = 0;
    for (const Erasure& erasure : map.erasures) {
        latest = std::max(latest, erasure.number);
        if (erasure.number > version_at_start_) ++renewed_shards;
    }
    // From then on they are the users', and may never cease.
    if (has_orders_) return;
    if (std::exchange(latest_erasure_, latest) != latest) {
        quiet_since_ = steady_now();
        finished_.clear();
    }
    has_orders_ = renewed_shards >= map.shard_count();
}

void BoxMigration::note_finished_boxes(const boost::json::value& status) {
    for (const boost::json::value& box : list_at(status, "boxes")) {
        if (count_at(field(box, "figures"), "erased_through") >= latest_erasure_)
            finished_.insert(text_at(box, "name"));
    }
}

std::optional<std::string> BoxMigration::step() {
    if (const std::optional<int> status = host_.value().try_wait()) {
        throw std::runtime_error(fmt::format("Tandem {} ended on {} with {}. Its log{} says why", previous_version,
                                             name(), os::describe_exit(*status),
                                             box_.log.empty() ? "" : ", " + box_.log.string() + ","));
    }
    const MapPtr map = stored_map();
    if (map) follow_erasures(*map);
    if (map && map->has_removed(config_.self))
        throw std::runtime_error(fmt::format("{} has been removed from its cluster, so erase its disk", name()));

    const std::optional<boost::json::value> status = ask_own_status();
    std::optional<std::string> obstacle = status ? find_obstacle_to_bases(*status) : "the host is starting";
    if (!obstacle) last_served_ = steady_now();
    if (status) note_finished_boxes(*status);

    const bool is_fit = !old_data_ || (has_orders_ && finished_.contains(name()));
    // The others get on without this command once a host runs here.
    if (is_fit && steady_now() - last_served_ >= std::chrono::duration<double>(session_.timeout_seconds))
        return std::nullopt;
    // Those that have finished before this one may have left, and stopped the shards.
    if (obstacle && !(status && is_fit && has_orders_)) {
        quiet_since_ = steady_now();
        return obstacle;
    }
    return is_fit || has_orders_ ? stay_for_others(status.value()) : lead(status.value());
}

std::string BoxMigration::lead(const boost::json::value& status) {
    if (steady_now() - quiet_since_ < turn_to_order * (config_.self % turns_to_order)) return "the shards answer";
    try {
        Session session(session_, cluster_);
        if (count_at(status, "protocol") < oldest_protocol) {
            session.change({"POST", "/v1/upgrade"});
        } else {
            order_new_bases(session);
        }
    } catch (const std::runtime_error& error) {
        std::this_thread::sleep_for(std::chrono::seconds(1));
        return error.what();
    }
    return "the shards answer";
}

std::optional<std::string> BoxMigration::stay_for_others(const boost::json::value& status) {
    const auto is_saving = [&](const boost::json::value& box) {
        const bool is_there = text_at(box, "name") == name() || field(box, "reachable") == true;
        return is_there && text_at(box, "state") != "removed" && !finished_.contains(text_at(box, "name"));
    };
    if (std::ranges::any_of(list_at(status, "boxes"), is_saving)) {
        quiet_since_ = steady_now();
        return "the boxes are saving new bases";
    }
    if (steady_now() - quiet_since_ >= (has_orders_ ? stay_after_orders : stay_without_orders)) return std::nullopt;
    return "staying a moment, in case another box needs this one";
}

// At once, since a drain would move the box's copies away.
void BoxMigration::ask_to_stop() {
    host_.value().signal(SIGINT);
}

void BoxMigration::await_stop() {
    host_.value().wait();
    host_.reset();
    old_data_ = find_old_data(box_.data, config_);
}

}  // namespace tandem::cli
