#include "script/machine.hpp"

#include <emmintrin.h>

#include <bit>
#include <cstdlib>
#include <cstring>
#include <memory>

namespace tandem::script {
namespace {

// On a busy box this takes 0.2 to 0.4 s, well within the node's own limit of one second.
constexpr std::int64_t fuel_for_an_event = 30'000'000;
constexpr std::int64_t fuel_for_loading = 10 * fuel_for_an_event;

// The borrowed memory was too small, though the event is within its limit.
struct Cramped {};

char* memory_of(TandemMachine* machine) {
    return reinterpret_cast<char*>(machine + 1);
}

constexpr std::size_t stride = sizeof(__m128i);

__m128i load_stride(const void* from) {
    return _mm_loadu_si128(static_cast<const __m128i*>(from));
}

// A bit for each of `stride` cards.
unsigned dirty_among(const TandemMachine* machine, std::size_t first) {
    return _mm_movemask_epi8(_mm_cmpgt_epi8(load_stride(machine->dirty + first), _mm_setzero_si128()));
}

void run_in_new_memory(std::size_t capacity, const std::function<void(Machine&)>& use) {
    std::size_t room = alignof(TandemMachine) + sizeof(TandemMachine) + capacity + Machine::spare_bytes;
    const std::unique_ptr<void, decltype(&std::free)> block(std::calloc(room, 1), &std::free);
    if (!block) throw std::bad_alloc();
    void* place = block.get();
    Machine machine(std::align(alignof(TandemMachine), sizeof(TandemMachine), place, room), capacity);
    use(machine);
}

}  // namespace

void Image::guard(EngineAddress address, std::uint32_t size) {
    const auto set = [](std::vector<std::uint16_t>& bits, std::size_t first, std::size_t last) {
        for (std::size_t place = first; place <= last; ++place) bits[place / stride] |= 1U << (place % stride);
    };
    const std::size_t last = address + size - 1;
    set(guarded_bytes, address, last);
    set(guarded_cards, (address - Machine::spare_bytes) / machine_card_bytes, last / machine_card_bytes);
}

Machine::Machine(void* place, std::size_t capacity) : state_(static_cast<TandemMachine*>(place)) {
    state_->capacity = capacity;
}

void Machine::borrow(std::size_t least, const std::function<void(Machine&)>& use) {
    constexpr std::size_t enough_for_most = std::size_t{4} * machine_page_bytes;
    try {
        run_in_new_memory(std::min<std::size_t>(least + enough_for_most, machine_largest_memory), use);
    } catch (const Cramped&) {
        run_in_new_memory(machine_largest_memory, use);
    }
}

void Machine::initialize() {
    state_->fuel = fuel_for_loading;
    tandem_machine_initialize(state_);
}

Image Machine::take_image(EngineAddress used) {
    constexpr std::size_t room_for_a_usual_event = machine_page_bytes / 2;
    if (state_->size < used + room_for_a_usual_event) tandem_machine_grow(state_, 1);
    const std::string_view bytes(memory_of(state_), state_->size + spare_bytes);
    return {std::hash<std::string_view>()(bytes) | 1U,
            state_->stack_pointer,
            {bytes.begin(), bytes.end()},
            std::vector<std::uint16_t>(state_->size / stride),
            std::vector<std::uint16_t>(state_->size / machine_card_bytes / stride)};
}

void Machine::rewind(const Image& image) {
    const std::size_t size = image.bytes.size() - spare_bytes;
    const std::size_t cards = size / machine_card_bytes;
    char* const memory = memory_of(state_);
    if (state_->image != image.id) {
        state_->image = 0;
        std::memcpy(memory, image.bytes.data(), size);
        std::memset(state_->dirty, 0, cards);
        state_->image = image.id;
    }
    for (std::size_t first = 0; first < cards; first += stride) {
        const unsigned dirty = dirty_among(state_, first);
        if (dirty == 0) continue;
        for (unsigned left = dirty; left != 0; left &= left - 1) {
            const std::size_t at = (first + std::countr_zero(left)) * machine_card_bytes;
            for (std::size_t done = 0; done < machine_card_bytes; done += stride)
                std::memcpy(memory + at + done, &image.bytes[at + done], stride);
            std::memcpy(memory + at + machine_card_bytes, &image.bytes[at + machine_card_bytes], spare_bytes);
        }
        std::memset(state_->dirty + first, 0, stride);
    }
    std::memset(memory + size, 0, spare_bytes);
    state_->size = size;
    refuel(image);
}

void Machine::refuel(const Image& image) {
    state_->fuel = fuel_for_an_event;
    state_->depth = 0;
    state_->stack_pointer = image.stack_pointer;
}

std::uint64_t Machine::burnt_fuel() const {
    return fuel_for_an_event - state_->fuel;
}

bool Machine::has_changed(const Image& image) const {
    const char* const memory = memory_of(state_);
    unsigned changed = 0;
    for (std::size_t group = 0; group < image.guarded_cards.size(); ++group) {
        if (image.guarded_cards[group] == 0) continue;
        const std::size_t first = group * stride;
        for (unsigned left = dirty_among(state_, first) & image.guarded_cards[group]; left != 0; left &= left - 1) {
            const std::size_t start = (first + std::countr_zero(left)) * machine_card_bytes;
            // A write may have reached into the next card. The image ends with unused room, so there is one.
            for (std::size_t at = start; at <= start + machine_card_bytes; at += stride) {
                const __m128i same = _mm_cmpeq_epi8(load_stride(memory + at), load_stride(&image.bytes[at]));
                changed |= ~static_cast<unsigned>(_mm_movemask_epi8(same)) & image.guarded_bytes[at / stride];
            }
        }
    }
    return changed != 0;
}

std::string_view Machine::read(EngineAddress address, std::size_t size) const {
    if (address + size > state_->size) tandem_machine_trap(state_, machine_broken);
    return {memory_of(state_) + address, size};
}

void Machine::write(EngineAddress address, std::string_view bytes) {
    if (address + bytes.size() > state_->size) tandem_machine_trap(state_, machine_broken);
    const std::size_t last = (address + bytes.size()) / machine_card_bytes;
    for (std::size_t card = address / machine_card_bytes; card <= last; ++card) state_->dirty[card] = 1;
    bytes.copy(memory_of(state_) + address, bytes.size());
}

}  // namespace tandem::script

void tandem_machine_trap(TandemMachine* machine, MachineTrap trap) {
    using tandem::script::Trap;
    // The stack grows down to address zero, and a function that calls nothing does not record its own frame.
    const bool stack_is_full = machine->stack_pointer > machine->size || machine->stack_pointer < machine_page_bytes;
    if (trap == machine_out_of_fuel) throw Trap("the event did more work than TypeScript may do in one event");
    if (trap == machine_too_deep || stack_is_full) throw Trap("the event's calls are nested too deeply");
    throw Trap("the JavaScript engine failed");
}

std::uint32_t tandem_machine_grow(TandemMachine* machine, std::uint32_t pages) {
    using namespace tandem::script;
    const std::uint64_t added = std::uint64_t{pages} * machine_page_bytes;
    if (machine->size + added > machine_largest_memory) throw Trap("the event used more than 32 MiB");
    if (machine->size + added > machine->capacity) throw Cramped();
    std::memset(memory_of(machine) + machine->size, 0, added + Machine::spare_bytes);
    machine->size += added;
    return machine->size / machine_page_bytes - pages;
}
