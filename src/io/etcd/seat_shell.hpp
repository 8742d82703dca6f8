// What the logic of the seats, which does no I/O, needs from the host around it.
#pragma once

#include <string>
#include <vector>

#include "base/wire.hpp"
#include "cluster/map/map.hpp"
#include "io/etcd/seat_frames.hpp"

namespace tandem::etcd {

// A seat always starts with an empty disk: etcd would take an old one for a true voter, and could lose a swap by it.
struct SeatStart {
    Founding founding = 0;
    std::vector<Seat> seats;     // This box's own included.
    Blob first_map;              // Set if the seat founds an etcd. It does not serve until it has stored this.
    std::vector<BoxId> cut_off;  // As Seats::cut_off_seats.
};

struct SeatStatus {
    SeatState state = SeatState::none;
    MemberId member = 0;
    MemberId leader = 0;  // Zero if it knows none.
    std::uint64_t term = 0;
    std::string trouble;  // Why it could not start, if that is why it is gone or hangs.
    friend bool operator==(const SeatStatus&, const SeatStatus&) = default;
};

// Of an etcd that the operator runs.
struct StoreReading {
    std::uint64_t own = 0;     // The version of this box's newest map before the reading began.
    std::uint64_t stored = 0;  // Zero if etcd has no map, or that of another cluster.
};

struct ListedMember {
    MemberId member = 0;
    std::string peer_url;
    bool learner = false;
};

struct Step {
    enum class Kind : std::uint8_t { list, add_learner, promote, remove, hand_over };
    Kind kind = Kind::list;
    Seat seat;
};

// No call may block, or call back before it returns.
class SeatShell {
public:
    virtual ~SeatShell() = default;

    virtual void send_frame(BoxId to, ByteView frame) = 0;
    void send(BoxId to, const auto& frame) {
        Buffer bytes;
        wire::put_frame<frame::Any>(bytes, frame);
        send_frame(to, bytes.view());
    }

    // `Seats::on_seat_status` follows each change. Its state is `none` only once the process has ended.
    virtual void start_seat(const SeatStart& start) = 0;
    virtual void stop_seat() = 0;
    // Tries the step through this box's seat, then lists the members for `Seats::on_members`. One at a time.
    virtual void take_step(const Step& step) = 0;
    virtual void use_roster(const Roster& roster) = 0;

    // As the agent's methods of the same names.
    [[nodiscard]] virtual const MapPtr& newest() const = 0;
    virtual void on_map(ByteView bytes) = 0;
    virtual void fence(Founding founding) = 0;

    virtual void note(std::string_view line) = 0;
};

// etcd's sockets, by their names in its working folder. It demands that each look like a host and a port.
constexpr const char* client_socket = "clients:0";
std::string peer_socket(BoxId box);
std::string peer_url(BoxId box);

inline BoxAddress address_of(const Box& box) {
    return {.name = box.name, .address = box.address, .port = box.port, .zone = box.zone};
}

inline MapAge age_of(const MapPtr& map) {
    return map ? MapAge{.founding = map->founding, .version = map->version} : MapAge{};
}

}  // namespace tandem::etcd
