#include "runtime/channels.hpp"

#include <algorithm>
#include <span>

#include "protocol/parcel.hpp"
#include "runtime/limits.hpp"

namespace tandem::runtime {
namespace {

// Answers "through which number are the sends to this shard confirmed?".
class Confirmations {
public:
    explicit Confirmations(const event::Confirmed& confirmed) : through_(confirmed.through) {
        for (const auto& [to, first_unconfirmed] : confirmed.lagging) {
            lagging_[to] = std::min(through_, std::max<SendNumber>(first_unconfirmed, 1) - 1);
        }
    }

    [[nodiscard]] SendNumber through(ShardId to) const {
        if (lagging_.empty()) return through_;
        const auto found = lagging_.find(to);
        return found == lagging_.end() ? through_ : found->second;
    }

private:
    SendNumber through_;
    boost::unordered_flat_map<ShardId, SendNumber> lagging_;
};

}  // namespace

void charge_authors(DebtChanges& changes, ByteView letters, Debt each) {
    for (wire::Reader reader(letters); !reader.done();) {
        const std::int64_t unread = std::ssize(reader.rest());
        const ByteView author = read_author(reader);
        if (author.empty()) continue;
        auto found = changes.find(author);
        if (found == changes.end()) found = changes.emplace(author, Debt{}).first;
        found->second.bytes += each.bytes * (unread - std::ssize(reader.rest()));
        found->second.overdue_sends += each.overdue_sends;
    }
}

ByteView Outbox::close_entry(Postbag& postbag, bool in_format_1) {
    const std::size_t start = recent_.size();
    const SendNumber after = std::max(last_number_, numbers_spent_);
    if (in_format_1) {
        last_number_ = numbers_spent_ = postbag.pack_singly(after, recent_);
    } else {
        numbers_spent_ += limits::send_numbers_per_entry;
        if (!postbag.empty()) last_number_ = postbag.pack(after, numbers_spent_, recent_);
    }
    return recent_.view().substr(start);
}

DebtChanges Outbox::confirm(const event::Confirmed& confirmed, WallTime now) {
    const Confirmations confirmations(confirmed);
    DebtChanges changes;
    for (auto at = lagging_.begin(); at != lagging_.end();) {
        settle(at->second, confirmations.through(at->first), now, changes);
        at = at->second.sends.empty() ? lagging_.erase(at) : std::next(at);
    }
    if (confirmed.through >= last_number_ && confirmed.lagging.empty()) recent_.clear();
    while (!recent_.empty()) {
        wire::Reader frames(recent_.view());
        frames.varint();  // The tag: all are sends.
        const auto send = frames.get<output::Send>();
        if (send.number > confirmed.through) break;
        if (send.number > confirmations.through(send.to)) {
            lagging_[send.to].sends.push_back({send.number, now, std::string(send.payload)});
            charge_authors(changes, Parcel::open(send.payload).letters, {1, 0});
        }
        recent_.consume(recent_.size() - frames.rest().size());
    }
    return changes;
}

void Outbox::settle(Backlog& backlog, SendNumber through, WallTime now, DebtChanges& changes) {
    auto& [sends, overdue] = backlog;
    for (; !sends.empty() && sends.front().number <= through; sends.pop_front()) {
        charge_authors(changes, Parcel::open(sends.front().parcel).letters, {-1, overdue > 0 ? -1 : 0});
        if (overdue > 0) --overdue;
    }
    for (; overdue < sends.size() && now - sends[overdue].since >= limits::press_unconfirmed_age; ++overdue) {
        charge_authors(changes, Parcel::open(sends[overdue].parcel).letters, {0, 1});
    }
}

void Outbox::append_unconfirmed(Buffer& outputs) const {
    for (const auto& [to, backlog] : lagging_) {
        for (const LaggingSend& send : backlog.sends) {
            wire::put_frame<output::Any>(outputs, output::Send{to, send.number, send.parcel});
        }
    }
    outputs.append(recent_.view());
}

void Outbox::save(Buffer& out) const {
    wire::put(out, last_number_);
    wire::put(out, numbers_spent_);
    wire::put(out, recent_.view());
    wire::put(out, lagging_.size());
    for (const auto& [to, backlog] : lagging_) {
        wire::put(out, to);
        wire::put(out, backlog);
    }
}

void Outbox::load(wire::Reader& in, std::uint32_t format) {
    in.read(last_number_);
    numbers_spent_ = format == 1 ? last_number_ : in.varint();
    recent_.append(in.get<ByteView>());
    for (auto left = in.varint(); left != 0 && in.ok(); --left) in.read(lagging_[in.get<ShardId>()]);
}

void Taken::fold() {
    for (const auto& [from, number] : std::span(latest_).first(count_)) highest_[from] = number;
    count_ = 0;
}

std::vector<from_node::Leading::Taken> Taken::list() {
    fold();
    std::vector<from_node::Leading::Taken> list;
    list.reserve(highest_.size());
    for (const auto& [from, highest] : highest_) list.push_back({from, highest});
    std::ranges::sort(list, {}, &from_node::Leading::Taken::from);
    return list;
}

}  // namespace tandem::runtime
