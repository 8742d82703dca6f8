// The client side of one lane: HTTP, Server-Sent Events and the binary protocol, on a thread of its own. The gateways
// of a box share its client port. Any of them serves any process, and none holds anything that matters when it dies.
#pragma once

#include <sys/types.h>

#include <functional>
#include <memory>

#include "base/buffer.hpp"
#include "cluster/map/map.hpp"
#include "cluster/outlook.hpp"
#include "io/config/box_config.hpp"

namespace tandem {

class Control;

class Gateway {
public:
    // Listens at once, and throws std::runtime_error if it cannot. `config` and `control` must outlive the gateway.
    // `wake_lane` is called on the gateway's thread when the queue behind `take_requests` stops being empty.
    Gateway(const BoxConfig& config, LaneId lane, Control& control, std::function<void()> wake_lane);
    // Closes every connection and joins the thread.
    ~Gateway();
    Gateway(const Gateway&) = delete;
    Gateway& operator=(const Gateway&) = delete;

    // The rest is for the lane's thread and never waits for a client. Frames and maps are seen in the order given.

    // Whole frames of to_gateway::Any. Each call may wake the gateway, so make at most one a turn.
    void deliver(ByteView frames);
    void set_map(MapPtr map);
    // It wakes the gateway only if that has changed.
    void set_outlook(Outlook outlook);
    // From this call until `leave_beat`, the lane takes the requests once a beat, and is not woken for them. Until
    // `rest_ends` the gateway wakes only for what it is delivered, and its clients' bytes gather in their sockets.
    void keep_beat(Instant rest_ends);
    void leave_beat();
    // Appends whole frames of from_gateway::Any. Takes no lock when there are none.
    void take_requests(Buffer& frames);
    // Runs it on the gateway's thread.
    void post(std::function<void()> work);
    // The kernel's. Zero until the thread has started.
    [[nodiscard]] pid_t thread_id() const;

private:
    class Thread;
    std::unique_ptr<Thread> thread_;
};

}  // namespace tandem
