// The store behind the agent's swaps: joins the logic of the seats to a real etcd process and to the agent.
// For the control thread, which it never makes wait.
#pragma once

#include "cluster/agent.hpp"
#include "io/etcd/local_seat.hpp"
#include "io/etcd/seats.hpp"
#include "io/etcd/site_etcd.hpp"
#include "io/etcd/swapper.hpp"

namespace tandem::etcd {

class MapStore : private SeatShell {
public:
    struct Wiring {
        std::function<void(BoxId, ByteView)> send;
        std::function<void(std::function<void()>)> post;  // From any thread, to the control thread, which then ticks.
    };

    MapStore(const BoxConfig& config, const std::filesystem::path& data, SeatsConfig seats, net::Listener& listener,
             Agent& agent, Wiring wiring);
    MapStore(const MapStore&) = delete;
    MapStore& operator=(const MapStore&) = delete;
    ~MapStore() override { stop(); }
    // Nothing is posted before this.
    void start();
    void stop();

    void try_swap(std::uint64_t expected, std::uint64_t version, Blob map);
    // An operator's etcd may reach boxes that this one cannot. `done` is told whether a majority answers there,
    // unless that etcd cannot tell by `until`.
    void seek_majority(Instant until, std::function<void(bool)> done);
    Instant tick(Instant now);
    Seats& seats() { return seats_; }
    // Why this box cannot run its seat, or use the operator's etcd. Empty if it can.
    [[nodiscard]] std::string trouble(Instant now) const;

private:
    void send_frame(BoxId to, ByteView frame) override { wiring_.send(to, frame); }
    void start_seat(const SeatStart& start) override;
    void stop_seat() override { seat_.stop(); }
    void take_step(const Step& step) override { seat_.take_step(step); }
    void use_roster(const Roster& roster) override;
    [[nodiscard]] const MapPtr& newest() const override { return agent_.newest(); }
    void on_map(ByteView bytes) override { agent_.on_map(bytes, steady_now()); }
    void fence(Founding founding) override { agent_.fence(founding); }
    void note(std::string_view line) override;

    LocalSeat::Callbacks seat_callbacks();
    SiteEtcd::Callbacks site_callbacks();
    void on_status(const SeatStatus& status);
    void on_stored(const Blob& map);

    BoxId self_;
    Agent& agent_;
    Wiring wiring_;
    Seats seats_;
    SeatSockets sockets_;
    Tunnel tunnel_;
    LocalSeat seat_;
    Swapper swapper_;
    std::optional<SiteEtcd> site_etcd_;  // If there is one, the four above stay idle.
    MapPtr followed_;                    // What that was last given.
    std::string site_trouble_;
};

}  // namespace tandem::etcd
