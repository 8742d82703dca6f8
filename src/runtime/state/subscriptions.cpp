#include "runtime/state/subscriptions.hpp"

#include <algorithm>

#include "base/bounded_time.hpp"
#include "protocol/node_frames.hpp"

namespace tandem::runtime {
namespace {

struct SavedSubscription {
    Subscriber subscriber;
    ByteView process;
    WallTime renewed;
};

}  // namespace

void Subscriptions::add(Subscriber subscriber, Process& process, WallTime now) {
    Lease& lease = leases_[subscriber.gateway];
    lease.renewed = now;
    lease.by_id[subscriber.id] = &process;
    std::vector<Subscriber>& subscribers = ensure(process.output).subscribers;
    subscribers.insert(std::ranges::upper_bound(subscribers, subscriber), subscriber);
}

void Subscriptions::remove(Subscriber subscriber, ProcessTable& processes) {
    const auto lease = leases_.find(subscriber.gateway);
    if (lease == leases_.end()) return;
    const auto removed = lease->second.by_id.extract(subscriber.id);
    if (removed.empty()) return;
    if (lease->second.by_id.empty()) leases_.erase(lease);

    Process& process = *removed.mapped();
    std::erase(process.output->subscribers, subscriber);
    if (process.output->subscribers.empty() && process.latest_record() == 0) process.output.reset();
    processes.tidy(process);
}

Subscriptions Subscriptions::take_if(const std::function<bool(const Process&)>& leaves) {
    Subscriptions taken;
    for (auto& [gateway, lease] : leases_) {
        Lease part{lease.renewed};
        for (auto subscription = lease.by_id.begin(); subscription != lease.by_id.end();) {
            const auto each = subscription++;
            if (leaves(*each->second)) part.by_id.insert(part.by_id.end(), lease.by_id.extract(each));
        }
        if (!part.by_id.empty()) taken.leases_.emplace(gateway, std::move(part));
    }
    std::erase_if(leases_, [](const auto& lease) { return lease.second.by_id.empty(); });
    return taken;
}

answer::Renewed Subscriptions::renew(Endpoint gateway, WallTime now) {
    answer::Renewed renewed;
    if (const auto lease = leases_.find(gateway); lease != leases_.end()) {
        lease->second.renewed = now;
        for (const auto& [id, process] : lease->second.by_id) {
            renewed.subscriptions.push_back({id, process->latest_record()});
        }
    }
    return renewed;
}

void Subscriptions::extend_leases(Duration by) {
    for (auto& [gateway, lease] : leases_) postpone_time(lease.renewed, by);
}

std::vector<Subscriber> Subscriptions::expire(WallTime now, ProcessTable& processes) {
    std::vector<Subscriber> expired;
    for (const auto& [gateway, lease] : leases_) {
        if (lease.renewed >= now - subscription_lease) continue;
        for (const auto& [id, process] : lease.by_id) expired.push_back({gateway, id});
    }
    for (const Subscriber& subscriber : expired) remove(subscriber, processes);
    return expired;
}

void Subscriptions::append_reminders(Buffer& outputs) const {
    Buffer reminder;
    for (const auto& [gateway, lease] : leases_) {
        for (const auto& [id, process] : lease.by_id) {
            reminder.clear();
            wire::put_frame<answer::Any>(reminder, answer::Reminder{process->latest_record()});
            wire::put_frame<output::Any>(outputs, output::Answer{gateway, id, false, reminder.view()});
        }
    }
}

void Subscriptions::save(Buffer& out) const {
    std::vector<SavedSubscription> saved;
    for (const auto& [gateway, lease] : leases_) {
        for (const auto& [id, process] : lease.by_id) saved.push_back({{gateway, id}, process->name(), lease.renewed});
    }
    wire::put(out, saved);
}

void Subscriptions::load(wire::Reader& in, ProcessTable& processes) {
    for (const SavedSubscription& saved : in.get<std::vector<SavedSubscription>>()) {
        add(saved.subscriber, processes.find_or_add(saved.process), saved.renewed);
    }
}

}  // namespace tandem::runtime
