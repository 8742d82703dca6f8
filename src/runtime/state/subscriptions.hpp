// Which gateways read which outputs. This is replicated, so a new primary goes on pushing records at once, and leased,
// so a dead gateway's subscriptions go away.
#pragma once

#include <map>

#include "runtime/state/process_table.hpp"

namespace tandem::runtime {

class Subscriptions {
public:
    // The subscriber must have none yet.
    void add(Subscriber subscriber, Process& process, WallTime now);
    void remove(Subscriber subscriber, ProcessTable& processes);
    // For a split: takes out the subscriptions to those processes, which keep their subscribers.
    Subscriptions take_if(const std::function<bool(const Process&)>& leaves);
    answer::Renewed renew(Endpoint gateway, WallTime now);
    // For the time between two entries. A long one may be a step of the clock, in which no gateway could have renewed.
    void excuse_silence(Duration silence) {
        if (silence > longest_counted_silence) extend_leases(silence - longest_counted_silence);
    }
    // Returns those that it has removed.
    std::vector<Subscriber> expire(WallTime now, ProcessTable& processes);

    // Appends an output::Answer that tells each subscriber the latest record's number.
    void append_reminders(Buffer& outputs) const;

    void save(Buffer& out) const;
    void load(wire::Reader& in, ProcessTable& processes);

private:
    static constexpr Duration longest_counted_silence = std::chrono::seconds(1);

    void extend_leases(Duration by);

    struct Lease {
        WallTime renewed;
        std::map<std::uint64_t, Process*> by_id;  // Never empty.
    };

    std::map<Endpoint, Lease> leases_;
};

}  // namespace tandem::runtime
