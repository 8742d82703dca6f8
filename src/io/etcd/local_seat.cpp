#include "io/etcd/local_seat.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <fstream>

#include "base/os/file.hpp"
#include "cluster/map/map_codec.hpp"
#include "io/etcd/seat_command.hpp"
#include "io/etcd/seat_version.hpp"

namespace tandem::etcd {
namespace {

using namespace std::chrono_literals;

constexpr Duration starting_gap = 15ms;
constexpr Duration starting_limit = 15s;
constexpr Duration watch_gap = 200ms;
constexpr Duration watch_limit = 500ms;
constexpr Duration step_limit = 1s;
constexpr Duration rest_after_failure = 1s;
constexpr std::chrono::nanoseconds timer_slack = 1ms;
constexpr unsigned misses_until_hung = 3;
constexpr unsigned failed_starts_until_rest = 4;
constexpr std::uintmax_t megabytes_needed = 200;  // etcd sets two files of 64 MB aside as it starts.

// It names the cause, such as a version that cannot sit beside the other seats.
std::string last_line_of(const std::filesystem::path& log) {
    constexpr std::size_t longest = 400;
    std::ifstream lines(log);
    std::string last;
    for (std::string line; std::getline(lines, line);) last = line.substr(0, longest);
    return last;
}

// A new seat ends with such words if no other seat answers it in time, or if the members have changed meanwhile.
bool blames_other_seats(std::string_view last_line) {
    return last_line.find("cannot fetch cluster info from peer urls") != std::string_view::npos ||
           last_line.find("error validating peerURLs") != std::string_view::npos;
}

}  // namespace

LocalSeat::LocalSeat(const BoxConfig& config, const std::filesystem::path& data, SeatSockets& sockets, Tunnel& tunnel,
                     Callbacks callbacks)
    : config_(config),
      folder_(data / "etcd"),
      log_(data / "etcd.log"),
      sockets_(sockets),
      tunnel_(tunnel),
      callbacks_(std::move(callbacks)),
      client_(loop_.context(), [this](BoxId) { return Client::Dialled{sockets_.connect(client_socket)}; }) {
    loop_.post([this] { end(); });
}

void LocalSeat::shut_down() {
    loop_.stop();
    end();
}

void LocalSeat::start(SeatStart start) {
    loop_.post([this, start = std::move(start)] {
        status_ = {.state = SeatState::starting};
        try {
            launch(start);
        } catch (const std::exception& error) {
            give_up(error.what());
        }
    });
}

void LocalSeat::stop() {
    loop_.post([this] {
        end();
        publish({});
    });
}

void LocalSeat::take_step(Step step) {
    loop_.post([this, step] {
        if (step.kind == Step::Kind::list) return list_members();
        client_.call(config_.self, step_request(step), step_limit, [this](const Reply&) { list_members(); });
    });
}

void LocalSeat::meet(std::vector<Seat> seats, std::vector<BoxId> cut_off) {
    loop_.post([this, seats = std::move(seats), cut_off = std::move(cut_off)] {
        if (status_.state == SeatState::starting) tunnel_.shun_peers(cut_off);
        try {
            lead_to(seats);
        } catch (const std::system_error& error) {
            give_up(error.what());
        }
    });
}

void LocalSeat::lead_to(const std::vector<Seat>& seats) {
    for (const Seat& seat : seats) {
        if (reachable_.contains(seat.box)) continue;
        tunnel_.lead_to(seat.box);
        reachable_.insert(seat.box);
    }
}

// A job that cleans the temporary folder leaves open connections working, but no new one can be made.
bool LocalSeat::has_lost_sockets() const {
    const auto lacks = [&](std::string_view name) {
        std::error_code unreadable;
        return !std::filesystem::exists(sockets_.folder() / name, unreadable);
    };
    const bool listens = status_.state == SeatState::serving;
    return lacks(".") || (listens && (lacks(client_socket) || lacks(peer_socket(config_.self)))) ||
           std::ranges::any_of(reachable_, [&](BoxId box) { return box != config_.self && lacks(peer_socket(box)); });
}

void LocalSeat::launch(const SeatStart& start) {
    std::filesystem::remove_all(folder_);
    const std::filesystem::path data = folder_.parent_path();
    if (const std::uintmax_t free = std::filesystem::space(data).available / 1'000'000; free < megabytes_needed) {
        throw std::runtime_error(
            fmt::format("the disk of {} has {} MB free, and etcd needs {}", data.string(), free, megabytes_needed));
    }
    if (has_lost_sockets()) {
        sockets_.renew();
        reachable_.clear();
    }
    // A killed etcd leaves its sockets, and the next would refuse to listen.
    std::filesystem::remove(sockets_.folder() / client_socket);
    std::filesystem::remove(sockets_.folder() / peer_socket(config_.self));
    lead_to(start.seats);
    tunnel_.admit_peers(true);
    // A new seat takes the list of members from the first that answers, and ends if it is not on that list. A seat that
    // is cut off from the leader has not heard of it.
    tunnel_.shun_peers(start.cut_off);
    os::Command command = seat_command(config_, start, folder_, sockets_.folder());
    const os::File log(log_, O_WRONLY | O_CREAT | O_TRUNC);
    command.descriptors = {{log.fd(), STDOUT_FILENO}, {log.fd(), STDERR_FILENO}};
    // The child inherits this. After each of etcd's heartbeats, Go's monitor thread would poll every 20 us for a while.
    ::prctl(PR_SET_TIMERSLACK, timer_slack.count());
    process_.emplace(command);
    first_map_ = start.first_map;
    launched_ = steady_now();
    misses_ = 0;
    run_after(timer_, starting_gap, [this] { watch(); });
}

void LocalSeat::end() {
    ++run_;
    timer_.expires_at({});
    process_.reset();
    std::error_code ignored;
    std::filesystem::remove_all(folder_, ignored);
}

// Seats that keep ending before they serve count as hung for a while, so that the next is not started at once.
void LocalSeat::give_up(const std::string& why) {
    spdlog::warn("this box has lost its seat: {}", why);
    end();
    if (status_.state != SeatState::starting) return publish({});
    const std::string own_trouble = blames_other_seats(why) ? "" : why;
    if (++failed_starts_ < failed_starts_until_rest) return publish({.trouble = own_trouble});
    publish({.state = SeatState::hung, .trouble = own_trouble});
    run_after(timer_, rest_after_failure, [this] { publish({}); });
}

void LocalSeat::watch() {
    if (const auto exit = process_ ? process_->try_wait() : std::nullopt) {
        // Asked only now, so that a sound etcd starts no later. One that is too old ends at once, on an unknown flag.
        const auto version = status_.state == SeatState::starting ? installed_version(log_) : std::nullopt;
        if (version && *version < oldest_for_a_seat) {
            return give_up(fmt::format("its etcd is version {}, and a seat needs {} or later", fmt::join(*version, "."),
                                       fmt::join(oldest_for_a_seat, ".")));
        }
        return give_up(fmt::format("etcd ended with {}; see {}, which ends: {}", os::describe_exit(*exit),
                                   log_.string(), last_line_of(log_)));
    }
    if (has_lost_sockets()) return give_up(fmt::format("its sockets in {} were deleted", sockets_.folder().string()));
    ask(status_request(), [this](const Reply& reply) { on_watched(reply); });
}

void LocalSeat::on_watched(const Reply& reply) {
    if (reply && first_map_) return store_first_map();
    if (reply) {
        misses_ = 0;
        failed_starts_ = 0;
        publish(read_status(*reply));
    } else if (status_.state == SeatState::starting ? steady_now() > launched_ + starting_limit
                                                    : ++misses_ >= misses_until_hung) {
        // One that joins others is waiting for them, so only a founder's is to blame.
        const bool never_served = status_.state == SeatState::starting && first_map_;
        publish({.state = SeatState::hung,
                 .trouble = never_served ? fmt::format("etcd does not start; see {}", log_.string()) : ""});
    }
    tunnel_.admit_peers(status_.state != SeatState::hung);
    run_after(timer_, status_.state == SeatState::starting ? starting_gap : watch_gap, [this] { watch(); });
}

// Nobody else knows of this etcd yet, so any reply means that the map is in it.
void LocalSeat::store_first_map() {
    ask(swap_request(std::nullopt, decode_map(*first_map_)->version, *first_map_), [this](const Reply& reply) {
        if (reply) callbacks_.on_stored(std::exchange(first_map_, nullptr));
        watch();
    });
}

void LocalSeat::publish(const SeatStatus& status) {
    if (status_.state == SeatState::starting && status.state != SeatState::starting) tunnel_.shun_peers({});
    if (status != status_) callbacks_.on_status(status_ = status);
}

void LocalSeat::list_members() {
    client_.call(config_.self, step_request({}), step_limit, [this](const Reply& reply) {
        std::vector<ListedMember> members = reply ? read_members(*reply) : std::vector<ListedMember>();
        callbacks_.on_members(members.empty() ? std::nullopt : std::optional(std::move(members)));
    });
}

void LocalSeat::ask(const Request& request, std::function<void(const Reply&)> done) {
    client_.call(config_.self, request, watch_limit, [this, run = run_, done = std::move(done)](const Reply& reply) {
        if (run == run_) done(reply);
    });
}

}  // namespace tandem::etcd
