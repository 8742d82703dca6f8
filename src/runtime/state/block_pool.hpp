// Freed blocks of one size, which wait for the next request of that size. A storm unfolds and folds thousands of
// records with each entry. The allocator would take longer over those, and cut them up for smaller requests.
#pragma once

#include <cstddef>
#include <new>
#include <utility>

#include "base/prefetch.hpp"

namespace tandem::runtime {

// It has no destructor, so that a thread's own costs nothing to reach.
class BlockPool {
public:
    void* take(std::size_t bytes) {
        if (first_ == nullptr) return ::operator new(bytes);
        --count_;
        void* const block = std::exchange(first_, first_->next);
        prefetch_bytes(first_, bytes);
        return block;
    }
    void give(void* block) {
        if (count_ == most) return ::operator delete(block);
        ++count_;
        first_ = ::new (block) Free{first_};
    }

private:
#ifdef __SANITIZE_ADDRESS__
    static constexpr std::size_t most = 0;  // It must see every block that is freed.
#else
    static constexpr std::size_t most = 8192;
#endif
    struct Free {
        Free* next;
    };

    Free* first_ = nullptr;
    std::size_t count_ = 0;
};

}  // namespace tandem::runtime
