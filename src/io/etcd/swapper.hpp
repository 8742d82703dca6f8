// Swaps the map in etcd, on a thread of its own. A swap goes straight to the leader. If that is slow to answer, the
// other seats are asked who leads at short intervals, and the swap is sent again the moment one names a new leader.
// Repeating a swap is harmless: the repeat loses, and reads what the first one wrote.
#pragma once

#include <functional>
#include <set>

#include "io/etcd/client.hpp"
#include "io/etcd/loop.hpp"

namespace tandem::etcd {

class Swapper {
public:
    // `on_stored` gets a map that the store holds, on the swapper's thread.
    Swapper(Client::Dial dial, std::function<void(Blob)> on_stored);
    Swapper(const Swapper&) = delete;
    Swapper& operator=(const Swapper&) = delete;
    ~Swapper() { stop(); }
    void stop() { loop_.stop(); }

    // These may be called from any thread.
    void use_roster(Roster roster);
    void try_swap(std::uint64_t expected, std::uint64_t version, Blob map);

private:
    struct Swap {
        Request request;
        Blob map;
    };
    using SwapPtr = std::shared_ptr<const Swap>;

    void attempt(const SwapPtr& swap);
    void send(const SwapPtr& swap, const Seat& seat);
    void seek_leader();
    void probe(const Seat& seat);
    [[nodiscard]] const Seat* find(MemberId member) const;

    Loop loop_{"etcd-swap", Loop::Priority::urgent};
    Client client_;
    boost::asio::steady_timer probe_timer_{loop_.context()};
    std::function<void(Blob)> on_stored_;

    std::vector<Seat> voters_;
    Founding founding_ = 0;
    std::uint64_t term_ = 0;
    MemberId leader_ = 0;
    MemberId last_to_answer_ = 0;
    std::set<MemberId> probed_;  // Those that owe an answer.
    SwapPtr unanswered_;
    Instant unanswered_since_;
    Instant last_attempt_;
};

}  // namespace tandem::etcd
