// Modules as the runtime uses them. All that an event needs of a process type lies together, and a node's shards
// share it, so it is usually in the cache.
#pragma once

#include <array>
#include <boost/container/small_vector.hpp>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/version.hpp"
#include "module/module.hpp"
#include "module/schema/nesting.hpp"
#include "module/schema/utf8.hpp"
#include "runtime/execute/chores.hpp"
#include "runtime/node_core.hpp"
#include "runtime/state/output_log.hpp"

namespace tandem::runtime {

class Program;

// For each value of a few bits of a key, how many items of a list cannot match it. A search usually ends where it
// starts.
using SearchStarts = std::array<std::uint8_t, 64>;

struct ProcessType {
    struct Accepted {
        std::uint32_t fingerprint = 0;
        bool is_only_for_asks = false;    // It has no plain handler.
        bool may_arrive_changed = false;  // As Module::may_arrive_changed.
        std::string_view name;
    };

    std::string name;
    mutable abi::ProcessType code{};  // It has no functions while its program's code is unloaded.
    boost::container::small_vector<Accepted, 8> accepts;
    SearchStarts accepts_before{};  // By fingerprint.
    Retention retention;
    const Program* program = nullptr;
    const schema::Process* description = nullptr;
    const schema::Rules* rules = nullptr;
    ModuleHash module{};
    Chores* chores = nullptr;
    mutable std::uint64_t objects = 0;       // Of this node. They keep the code loaded.
    mutable std::uint32_t vector_words = 0;  // A bit for each word at which the Worklist has found a vector.
    bool may_fail_to_load = false;
    bool is_vetted_slowly = false;
    bool is_compact = false;  // Its object takes little more memory than its saved state. Never affects execution.

    [[nodiscard]] Chore destroying() const { return {Chore::Kind::destroying, module, name}; }
    [[nodiscard]] Chore loading() const { return {Chore::Kind::loading, module, name}; }
    [[nodiscard]] Chore saving(std::string_view process) const { return {Chore::Kind::saving, module, process}; }

    // Null unless the type has a handler for exactly this version of the message.
    [[nodiscard]] const Accepted* find_accepted(ByteView message) const {
        const std::uint32_t fingerprint = schema::fingerprint_in(message);
        for (const Accepted& accepted :
             std::span(accepts.data(), accepts.size()).subspan(accepts_before[fingerprint % accepts_before.size()])) {
            if (accepted.fingerprint == fingerprint) return &accepted;
        }
        return nullptr;
    }

    [[nodiscard]] bool is_purpose(const Accepted& accepted) const {
        return std::ranges::count(rules->purposes, accepted.fingerprint) != 0;
    }

    // As `is_process_name`, for a name that is known to start with this type's.
    [[nodiscard]] bool has_sound_key(std::string_view process) const {
        return process.size() - name.size() - 1 <= limits::key_bytes && schema::is_utf8(process);
    }
};

// It lasts as long as its node, since a process or a message of any age may refer to it. Its code comes and goes.
class Program {
public:
    Program(ModuleHash hash, const ModuleSource& source, Chores& chores);
    Program(const Program&) = delete;
    Program& operator=(const Program&) = delete;
    ~Program() = default;

    [[nodiscard]] ModuleHash hash() const { return hash_; }
    // These two throw whatever the source throws.
    void load_code() const {
        if (!module_) [[unlikely]]
            take_code(source_(hash_));
    }
    [[nodiscard]] const Module& module() const {
        load_code();
        return *module_;
    }
    // For code that has no objects, and may be needed at any time.
    void keep_code_for_good() const {
        load_code();
        keeps_code_ = true;
    }
    [[nodiscard]] bool has_idle_code() const;
    void unload_code() const;

    [[nodiscard]] const schema::Schema& schema() const { return *schema_; }
    // What converting so many bytes of that process's state to this program costs, in the bytes of a usual state.
    [[nodiscard]] std::uint64_t weigh_state(std::string_view process, std::uint64_t bytes) const;
    [[nodiscard]] bool has_enums() const { return has_enums_; }
    [[nodiscard]] bool is_too_deep_for_clients(ByteView message) const {
        return has_recursive_message_ && schema::is_nested_too_deeply(schema(), message);
    }

    // Of the process named "type/key", or null.
    [[nodiscard, gnu::always_inline]] const ProcessType* type_of(std::string_view process) const {
        if (process.empty()) return nullptr;
        for (const ProcessType& type : std::span(types_).subspan(
                 types_before_[static_cast<std::uint8_t>(process.front()) % types_before_.size()])) {
            const std::size_t size = type.name.size();
            if (process.size() <= size || process[size] != '/') continue;
            if (same_bytes({process.data(), size}, type.name)) return &type;
        }
        return nullptr;
    }

    // A shared table is held as a process's state is. Its type accepts only the table's value. Null if there is none.
    [[nodiscard]] const ProcessType* table_named(std::string_view name) const;
    [[nodiscard]] const ProcessType* table_of_type(std::uint32_t fingerprint) const;

    // Whether the types alone show that this module can take over any state of another module's type.
    [[nodiscard]] bool reads_every_state_of(const ProcessType& earlier) const {
        return fit_of(earlier) >= Fit::converts;
    }
    // Whether it can even load each as it is.
    [[nodiscard]] bool has_same_state_as(const ProcessType& earlier) const { return fit_of(earlier) == Fit::same; }

private:
    enum class Fit : std::uint8_t { unsure, converts, same };

    // Remembered, since comparing two types takes longer than loading a small state.
    [[nodiscard]] Fit fit_of(const ProcessType& earlier) const;

    void take_code(std::shared_ptr<const Module> module) const;

    std::vector<ProcessType> types_;
    SearchStarts types_before_{};  // By the first letter.
    std::vector<ProcessType> tables_;
    ModuleHash hash_;
    const ModuleSource& source_;
    Chores& chores_;
    mutable std::shared_ptr<const Module> module_ = source_(hash_);
    std::shared_ptr<const schema::Schema> schema_ = module_->shared_schema();
    mutable bool keeps_code_ = false;
    bool has_enums_ = !schema().enums().empty();  // Asked for each record, and the schema lies in cold memory.
    bool has_recursive_message_ = schema::has_recursive_message(schema());
    mutable std::map<const ProcessType*, Fit> fits_;
};

class Programs {
public:
    Programs(ModuleSource source, Chores& chores) : source_(std::move(source)), chores_(chores) {}

    // These two throw whatever the source throws. The second is for a caller that runs none of the module's code.
    const Program& get(ModuleHash hash);
    const Program& described(ModuleHash hash);

    void note_switch() { may_have_idle_code_ = true; }
    [[nodiscard]] bool may_have_idle_code() const { return may_have_idle_code_; }
    // Between entries. It spares the few that were got last, which a deploy is about to need.
    void unload_idle_code(const std::function<bool(const Program&)>& is_in_use);

private:
    ModuleSource source_;
    Chores& chores_;
    std::map<ModuleHash, Program> known_;
    std::array<const Program*, 3> latest_{};  // The last first.
    bool may_have_idle_code_ = false;
};

// Whether the name is "type/key" with a key that is short enough and UTF-8.
bool is_process_name(std::string_view name);
// Why `program`, which may be null, has no process of this name.
std::string explain_bad_name(const Program* program, std::string_view name);

}  // namespace tandem::runtime
