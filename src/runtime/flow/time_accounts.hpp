// Where a node's time has lately gone: to which processes, to which handlers, and on whose account. The accounts halve
// every 0.4 s, so nothing is held against a process for long. They affect execution only through a transcript.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "runtime/state/ties.hpp"

namespace tandem::runtime {

// The accounts that an event is charged to.
struct Payers {
    std::uint64_t process = 0;  // Its inputs have an account of their own, since they overtake its mail.
    std::uint64_t message = 0;  // For that handler.
    std::uint64_t handler = 0;
    std::uint64_t sender = 0;

    static Payers of(std::string_view process, const Event& event);
};

class TimeAccounts {
public:
    // `sample` is zero for most events, and then opens no account.
    void charge(const Payers& payers, Duration sample);
    void age(Duration passed);
    // Whether single events have lately taken so long that a client would notice one.
    [[nodiscard]] bool has_long_events() const;

    [[nodiscard]] bool has_slow_process(const Payers& payers) const;
    // Whether its process is slow, or its message in several processes, or its handler on several messages too.
    [[nodiscard]] bool is_slow(const Payers& payers) const;
    // About what one such event takes. Zero if that is not known.
    [[nodiscard]] Duration cost(const Payers& payers) const;
    [[nodiscard]] Duration used(const Payers& payers) const;

private:
    struct Account {
        Duration used{};
        std::int64_t events = 0;
        std::uint64_t dearest_part = 0;  // The largest account that has shared a sample with this one, and is narrower.
    };

    [[nodiscard]] Account find(std::uint64_t payer) const;
    [[nodiscard]] bool is_slow_beyond_one_part(std::uint64_t payer) const;

    boost::unordered_flat_map<std::uint64_t, Account> accounts_;
    Duration since_halving_{};
};

}  // namespace tandem::runtime
