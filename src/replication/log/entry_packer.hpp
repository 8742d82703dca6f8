// Compresses one primary's entries. A long draft is offered to another thread while the node runs it, since in a storm
// the lane's thread is the first to be full (journal/cost-of-an-input.md). The bytes are the same either way.
#pragma once

#include <memory>

#include "base/check.hpp"
#include "protocol/compact/event_packer.hpp"
#include "replication/ports.hpp"

namespace tandem {

class EntryPacker {
public:
    explicit EntryPacker(std::size_t least_bytes) : packer_(least_bytes), least_offered_bytes_(16 * least_bytes) {}
    EntryPacker(const EntryPacker&) = delete;
    EntryPacker& operator=(const EntryPacker&) = delete;
    ~EntryPacker() {
        if (job_) job_->finish();
    }

    // These are the events of the next `pack`, and stay as they are until then.
    void expect(ByteView events, Ports& ports) {
        TANDEM_CHECK(!job_);
        if (events.size() < least_offered_bytes_) return;
        expected_ = events;
        job_ = std::make_shared<SideJob>([this] { packed_ = packer_.pack(expected_, scratch_); });
        ports.offer(job_);
    }

    // The result is valid until the next call, and may lie in `scratch`.
    ByteView pack(ByteView events, Buffer& scratch) {
        if (!job_) return packer_.pack(events, scratch);
        TANDEM_CHECK(events.data() == expected_.data() && events.size() == expected_.size());
        std::exchange(job_, nullptr)->finish();
        return packed_;
    }

private:
    compact::EventPacker packer_;
    std::size_t least_offered_bytes_;
    std::shared_ptr<SideJob> job_;  // While there is one, the other members are its own.
    ByteView expected_;
    Buffer scratch_;
    ByteView packed_;
};

}  // namespace tandem
