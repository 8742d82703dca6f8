// Wakes a thread that polls, and carries values to it. Nothing posted is missed: the descriptor stays readable until
// it has been taken.
#pragma once

#include <sys/eventfd.h>

#include <mutex>
#include <vector>

#include "base/os/error.hpp"
#include "base/os/fd.hpp"

namespace tandem::os {

class Doorbell {
public:
    [[nodiscard]] int fd() const { return event_.get(); }
    void ring() const { ::eventfd_write(fd(), 1); }
    void silence() const {
        eventfd_t rings = 0;
        ::eventfd_read(fd(), &rings);
    }

private:
    Fd event_{checked(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "cannot create an eventfd")};
};

// Any thread may post; one thread takes. Taking from an empty mailbox makes no system call.
template <class T>
class Mailbox {
public:
    [[nodiscard]] int fd() const { return doorbell_.fd(); }

    void post(T item) {
        const std::lock_guard lock(mutex_);
        items_.push_back(std::move(item));
        if (items_.size() == 1) doorbell_.ring();
    }

    // Replaces `items` with all that was posted, in order. Pass the same vector each time to reuse its memory.
    void take(std::vector<T>& items) {
        items.clear();
        const std::lock_guard lock(mutex_);
        if (items_.empty()) return;
        items.swap(items_);
        doorbell_.silence();
    }

private:
    Doorbell doorbell_;
    std::mutex mutex_;
    std::vector<T> items_;
};

}  // namespace tandem::os
