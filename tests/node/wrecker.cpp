#include "wrecker.hpp"

#include <cstdlib>

namespace {

std::int64_t descend(const volatile std::int64_t& depth) {
    const volatile std::int64_t deeper = depth + 1;
    return deeper < 0 ? 0 : descend(deeper) + deeper;
}

// Leaves the bytes dirty, for whoever gets them next.
[[gnu::noinline]] void* require_zeros(void* block, std::size_t from, std::size_t to) {
    auto* const bytes = static_cast<volatile char*>(block);
    for (std::size_t at = from; at < to; ++at) {
        if (bytes[at] != 0) throw std::runtime_error("the memory is not zero");  // NOLINT(clang-analyzer-*)
        bytes[at] = 'x';
    }
    return block;
}

[[gnu::noinline]] void read_unset_stack() {
    std::array<char, 800> unset;
    require_zeros(unset.data(), 0, unset.size());
}

void read_unset_heap() {
    for (const std::size_t size : {64, 64, 6400, 6400, 640'000, 640'000}) {
        void* block = require_zeros(std::malloc(size + 1), 0, size + 1);
        block = require_zeros(std::realloc(block, 3 * size), size + 1, 3 * size);
        block = require_zeros(std::realloc(block, 3), 0, 0);
        std::free(require_zeros(std::realloc(block, size), 3, size));
        std::free(require_zeros(std::aligned_alloc(64, size), 0, size));
        ::operator delete(require_zeros(::operator new(size), 0, size));
    }
}

}  // namespace

struct Wrecker {
    std::int64_t events = 0;
    std::vector<std::string> hoard;

    void on(tandem::Context& context, const Wreck& wreck) {
        ++events;
        const volatile std::int64_t zero = 0;  // Hides each fault from the optimiser.
        if (wreck.way == Way::throws) throw std::runtime_error("as asked");
        if (wreck.way == Way::bad_access) events = *reinterpret_cast<volatile std::int64_t*>(zero);
        if (wreck.way == Way::divides) events = (events + 2) / zero;
        if (wreck.way == Way::aborts) std::abort();
        if (wreck.way == Way::recurses) events = descend(zero);
        while (wreck.way == Way::loops && zero == 0) ++events;
        while (wreck.way == Way::allocates && zero == 0) hoard.emplace_back(1U << 20U, 'x');
        if (wreck.way == Way::grows) hoard.resize(hoard.size() + 2048, std::string(16U << 10U, 'x'));
        if (wreck.way == Way::borrows_48_mib) borrow(48);
        if (wreck.way == Way::borrows_96_mib) borrow(96);
        volatile std::int64_t* const near = &events + zero;
        const std::int64_t far = zero - (std::int64_t{1} << 40U);
        if (wreck.way == Way::reads_far) events = near[far];
        if (wreck.way == Way::writes_far) near[far] = 1;
        for (std::int64_t place = 0; wreck.way == Way::overruns; ++place) events ^= near[place];
        if (wreck.way == Way::reads_unset_stack) read_unset_stack();
        if (wreck.way == Way::reads_unset_heap) read_unset_heap();
        context.reply(Survived{events});
    }

    // What it keeps lies above what it frees, so the heap does not shrink by itself.
    void borrow(std::size_t mib) {
        std::vector<std::string> borrowed;
        while (borrowed.size() < mib * 16) {
            borrowed.emplace_back(64U << 10U, 'x');
            // Slowly, so that a small limit is sampled as finely as the real one.
            for (int round = 0; round < 100'000; ++round) asm volatile("");
        }
        hoard.push_back(borrowed.back());
    }
};
TANDEM_FIELDS(Wrecker, events, hoard)

TANDEM_MODULE(types) {
    types.process<Wrecker, Wreck>("wrecker");
}
