// A queue that, however long it grows, itself holds only its first record and a few pages. A Spill keeps the rest.
// Any call may throw if the Spill's file cannot be read, and the queue is then fit only to be destroyed.
#pragma once

#include <functional>
#include <list>

#include "base/spill.hpp"
#include "base/wire.hpp"

namespace tandem {

// The records lie back to back, each behind its length, across the head, the pages and the tail.
class ByteSpool {
public:
    [[nodiscard]] bool empty() const { return size_ == 0; }
    [[nodiscard]] std::uint64_t size() const { return size_; }
    void pop_front();
    void clear() { *this = ByteSpool(); }

protected:
    using Write = std::function<void(Buffer&)>;

    [[nodiscard]] ByteView first() const;
    void add_first(const Write& write);
    void add_last(Spill& spill, const Write& write);
    void visit(const std::function<void(ByteView)>& use) const;

private:
    Buffer head_;  // Always has the whole of the first record.
    std::list<Spill::Page> pages_;
    Buffer tail_;
    std::uint64_t size_ = 0;
};

// A record's views last until the next change, and those of a new record must not point into the queue.
template <class Record>
class Spool : public ByteSpool {
public:
    [[nodiscard]] Record front() const { return decode(first()); }
    void push_front(const Record& record) { add_first(encoder_of(record)); }
    void push_back(Spill& spill, const Record& record) { add_last(spill, encoder_of(record)); }

    void for_each(const auto& use) const {
        visit([&](ByteView bytes) { use(decode(bytes)); });
    }

    // Each record as wire::put writes it, with no count.
    void save(Buffer& out) const {
        visit([&](ByteView bytes) { out.append(bytes); });
    }
    // Reads a wire list.
    void load(Spill& spill, wire::Reader& in) {
        for (auto left = in.varint(); left != 0 && in.ok(); --left) push_back(spill, in.get<Record>());
    }

private:
    static Record decode(ByteView bytes) { return wire::Reader(bytes).get<Record>(); }
    static auto encoder_of(const Record& record) {
        return [&record](Buffer& out) { wire::put(out, record); };
    }
};

}  // namespace tandem
