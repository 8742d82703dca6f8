// This box's etcd process, run and watched from a thread of its own. The process dies with this object or its host.
#pragma once

#include <filesystem>
#include <functional>
#include <set>

#include "base/os/child.hpp"
#include "io/etcd/client.hpp"
#include "io/etcd/tunnel.hpp"

namespace tandem::etcd {

class LocalSeat {
public:
    // All are called on the seat's thread.
    struct Callbacks {
        std::function<void(const SeatStatus&)> on_status;
        std::function<void(Blob)> on_stored;
        std::function<void(std::optional<std::vector<ListedMember>>)> on_members;
    };

    LocalSeat(const BoxConfig& config, const std::filesystem::path& data, SeatSockets& sockets, Tunnel& tunnel,
              Callbacks callbacks);
    LocalSeat(const LocalSeat&) = delete;
    LocalSeat& operator=(const LocalSeat&) = delete;
    ~LocalSeat() { shut_down(); }
    void shut_down();

    // From any thread; see SeatShell.
    void start(SeatStart start);
    void stop();
    void take_step(Step step);
    // Lets the seat reach these others. While it starts, it is kept from those that are cut off.
    void meet(std::vector<Seat> seats, std::vector<BoxId> cut_off);

private:
    void launch(const SeatStart& start);
    void lead_to(const std::vector<Seat>& seats);
    [[nodiscard]] bool has_lost_sockets() const;
    void end();
    void give_up(const std::string& why);
    void watch();
    void on_watched(const Reply& reply);
    void store_first_map();
    void publish(const SeatStatus& status);
    void list_members();
    // The reply is dropped if the process has ended meanwhile.
    void ask(const Request& request, std::function<void(const Reply&)> done);

    Loop loop_{"etcd-seat", Loop::Priority::urgent};
    const BoxConfig& config_;
    std::filesystem::path folder_;
    std::filesystem::path log_;
    SeatSockets& sockets_;
    Tunnel& tunnel_;
    std::set<BoxId> reachable_;
    Callbacks callbacks_;
    Client client_;
    boost::asio::steady_timer timer_{loop_.context()};

    std::optional<os::Child> process_;
    std::uint64_t run_ = 0;
    Blob first_map_;  // Until it is stored.
    SeatStatus status_;
    unsigned misses_ = 0;
    unsigned failed_starts_ = 0;  // In a row.
    Instant launched_;
};

}  // namespace tandem::etcd
