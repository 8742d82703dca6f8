// A node's end of the reliable, ordered byte stream to and from its host.
// Frames may arrive in pieces: consume the whole ones from the inbox and leave the rest.
#pragma once

#include "base/shrinker.hpp"
#include "io/pipe/pipe_memory.hpp"

namespace tandem {

class NodePipe {
public:
    [[nodiscard]] ByteView inbox() const { return inbox_.view(); }
    void consume(std::size_t count) { inbox_shrinker_.consume(inbox_, count); }
    Buffer& outbox() { return outbox_; }

    // Adds what has arrived to the inbox. With `wait`, sleeps until something has. A node dies with its host.
    void receive(bool wait);
    // Sends the whole outbox, waiting for room if need be.
    void flush();
    // Sends these bytes without the outbox. Allocates nothing, so a signal handler may call it while a handler runs.
    void send(ByteView bytes);
    // Nor does this.
    void leave_last_words(std::uint64_t chore, ByteView reason) {
        LastWords& words = memory_->last_words;
        words.chore = chore;
        reason.copy(words.reason.data(), words.reason.size() - 1);
    }
    void note_running(std::uint64_t id) { memory_->running.store(id, std::memory_order_relaxed); }
    void add_time(work::Task task, Duration time) {
        memory_->task_us[task] += static_cast<std::uint64_t>(time.count());
    }
    // Returns how much may be resident, or zero for any amount.
    std::uint64_t exchange_memory_figures(std::uint64_t resident, std::uint64_t cold) {
        memory_->resident_bytes.store(resident, std::memory_order_relaxed);
        memory_->cold_bytes.store(cold, std::memory_order_relaxed);
        return memory_->allowed_bytes.load(std::memory_order_relaxed);
    }

private:
    MappedPipe memory_ = map_pipe(pipe_memory_fd);
    QueueWriter writer_;
    Buffer inbox_;
    Buffer outbox_;
    Shrinker inbox_shrinker_;
    Shrinker outbox_shrinker_;
};

}  // namespace tandem
