// A process's state: a native object, or its saved bytes where loading them must wait for a step. Empty while the
// process is not running. All user code but the handlers is called from here.
#pragma once

#include "runtime/deploy/program.hpp"

namespace tandem::runtime {

class Instance {
public:
    struct Saved {
        const ProcessType* type = nullptr;
        ByteView state;
    };

    // A small object has this much room ahead of it in its block, into which its process's record can be folded.
    static constexpr std::size_t fold_bytes = 56;

    Instance() = default;
    Instance(Instance&& other) noexcept { *this = std::move(other); }
    Instance& operator=(Instance&& other) noexcept;
    Instance(const Instance&) = delete;
    Instance& operator=(const Instance&) = delete;
    ~Instance() { reset(); }

    // These three are for steps. They fill an empty Instance, and leave it empty if there is a problem.
    [[nodiscard]] schema::Problem start(const ProcessType& type);
    [[nodiscard]] schema::Problem load(const Saved& saved);
    [[nodiscard]] schema::Problem migrate(const ProcessType& type, ByteView state, const ProcessType& earlier,
                                          const schema::Conversion& rules);
    // Fills an empty Instance with a copy of the bytes. Having no object, it needs `load_kept`, in a step, to run.
    void keep(const Saved& saved);
    [[nodiscard]] schema::Problem load_kept();
    // As `keep`, but loads the state at once if that can be done.
    void restore(const Saved& saved);
    // As `keep`, but copies nothing. The Instance cannot run, and must not outlast the bytes.
    void stand_for(const Saved& saved);
    // For one that stands for bytes, or is empty: these end that, as `keep` and as `restore` would.
    void keep_borrowed_bytes();
    void load_borrowed_bytes();

    // Loads the state, and destroys it again.
    [[nodiscard]] static schema::Problem try_loading(const Saved& saved) { return Instance().load(saved); }
    // Outside a step: whether `state`, which this has just saved, is known to serve as well as the Instance itself.
    [[nodiscard]] bool can_be_replaced_by(ByteView state) const;

    // `process` is its name.
    void save(std::string_view process, Buffer& out) const;
    // Outside a step, a distrusted destructor is left out, and whatever the object holds is leaked.
    void reset();
    // Leaks what the object holds, for when a crash may have left it unfit for its destructor.
    void abandon();

    explicit operator bool() const { return type_ != nullptr; }
    [[nodiscard]] void* object() const { return form_ == Form::object ? data_ : nullptr; }
    [[nodiscard]] const ProcessType& type() const { return *type_; }

    // These three are for listings. They differ from copy to copy, so execution must not depend on them.
    [[nodiscard]] std::uint64_t last_saved_size() const { return type_ == nullptr ? 0 : size_; }
    [[nodiscard]] bool has_run_since_saved() const { return object() != nullptr && has_run_; }
    void note_run() { has_run_ = true; }

    // A saved size does not show what an object has reserved, as a vector has that was filled and cleared. Only one for
    // which little was ever allocated at a time is known to be small. Execution must not depend on this either.
    [[nodiscard]] bool may_hold_spare_memory() const { return object() != nullptr && has_allocated_much_; }
    // After user code has worked on the object.
    void note_allocations(const Activity& activity) {
        constexpr std::size_t much = 640;  // An empty std::deque takes this.
        if (activity.allocated_bytes >= much) [[unlikely]]
            has_allocated_much_ = true;
    }

private:
    friend class Folds;

    enum class Form : std::uint8_t { object, kept_bytes, borrowed_bytes };

    [[nodiscard]] static std::size_t room_ahead_in(const ProcessType& type) {
        constexpr std::size_t largest = 512;  // Folding saves a larger one too little.
        const std::size_t alignment = type.code.alignment;
        return type.code.size > largest ? 0 : (fold_bytes + alignment - 1) & ~(alignment - 1);
    }
    [[nodiscard]] static void* allocate(const ProcessType& type);
    static void deallocate(void* object, const ProcessType& type);
    [[nodiscard]] ByteView bytes() const { return {static_cast<const char*>(data_), size_}; }

    void* data_ = nullptr;
    const ProcessType* type_ = nullptr;
    mutable std::uint64_t size_ : 40 = 0;  // Of the bytes. For an object, as it was last saved or loaded.
    mutable bool has_run_ = false;
    bool has_allocated_much_ = false;
    Form form_ : 8 = Form::object;
};

}  // namespace tandem::runtime
