// A module's code, loaded into this program. Only nodes, tools and tests do this: a host never runs user code.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <set>
#include <tandem/abi.hpp>

#include "module/library.hpp"
#include "module/schema/evolution.hpp"

namespace tandem {

// Lets a module append to a Buffer, which holds the bytes once this is destroyed.
class BufferOutput : public abi::Output {
public:
    explicit BufferOutput(Buffer& buffer) : abi::Output{nullptr, nullptr, &make_room}, buffer_(buffer) {}
    BufferOutput(const BufferOutput&) = delete;
    BufferOutput& operator=(const BufferOutput&) = delete;
    ~BufferOutput() { commit(); }

private:
    static void make_room(abi::Output* output, std::size_t count);
    void commit() {
        if (at != nullptr) buffer_.grow(static_cast<std::size_t>(at - buffer_.data()) - buffer_.size());
    }

    Buffer& buffer_;
};

inline abi::Bytes to_abi(ByteView bytes) {
    return {bytes.data(), bytes.size()};
}
inline ByteView from_abi(abi::Bytes bytes) {
    return {bytes.data, bytes.size};
}

// Why a module cannot load bytes that fit its description.
inline constexpr std::string_view unloadable_value = "the module refuses a value in it: its SavedAs::load threw";

// Must outlive every process that it constructed.
class Module {
public:
    // Throws std::runtime_error with a message for the author. A module is checked once, when it enters a cluster, and
    // not here: a later version's stricter rules must not keep a cluster from replaying its log.
    static std::shared_ptr<const Module> load(const std::filesystem::path& file,
                                              const LibraryOpener& open = open_library);
    // A module that is part of this program: see tandem_add_static_module and tandem::module_entry.
    static std::shared_ptr<const Module> linked(abi::Entry entry);

    [[nodiscard]] const schema::Schema& schema() const { return schema_; }
    // It may outlive the module.
    [[nodiscard]] const std::shared_ptr<const schema::Schema>& shared_schema() const { return shared_schema_; }
    // `process` is one of schema().processes().
    [[nodiscard]] const abi::ProcessType& code(const schema::Process& process) const {
        return code_[static_cast<std::size_t>(&process - schema_.processes().data())];
    }
    // `place` is in schema().tables().
    [[nodiscard]] abi::ProcessType table_code(std::size_t place) const;

    // Fills a newly constructed `object` from a state that was saved as `saved_as`, a process of the version `from`:
    // through the upgrade hook if one fits, and otherwise by the fields' names.
    [[nodiscard]] schema::Problem load_earlier_state(const schema::Process& process, void* object,
                                                     const schema::Schema& from, const schema::Process& saved_as,
                                                     ByteView state, const schema::Conversion& rules = {}) const;
    // Appends what the hook at that place in schema().message_hooks() makes of the earlier message.
    [[nodiscard]] schema::Problem upgrade_message(std::size_t hook, ByteView message, Buffer& out) const;
    // Whether one of this module's messages can be decoded, which a module from before 0.5.1 cannot tell. With `rules`,
    // it must also lose nothing that they do not allow.
    [[nodiscard]] schema::Problem check_message(schema::TypeId type, ByteView message,
                                                const std::optional<schema::Conversion>& rules) const;
    // Whether a message or table of this type can be decoded into less than its bytes say, or into another value.
    [[nodiscard]] bool may_arrive_changed(schema::TypeId type) const;
    // Whether a state or a table, which has just been `loaded`, holds all that it was given.
    [[nodiscard]] schema::Problem check_loaded(const abi::ProcessType& code, const void* object, schema::TypeId type,
                                               ByteView loaded, const schema::Conversion& rules) const;

private:
    struct Vetted {
        schema::Problem problem;
        bool is_whole = false;  // If it is neither, only counting the entries of sets and maps can tell.
    };

    Module(Library library, abi::Entry entry);

    // Whether every SavedAs keeps the value that it is given. A module from before 0.6.0 cannot tell.
    [[nodiscard]] Vetted vet(schema::TypeId type, ByteView value, const schema::Conversion& rules) const;
    [[nodiscard]] schema::Problem run_vetting(schema::TypeId type, const auto& call) const;

    Library library_;
    const abi::Rehearsing* rehearsing_ = library_ ? rehearsing_of(library_.get()) : nullptr;
    abi::Module exports_;
    std::shared_ptr<const schema::Schema> shared_schema_ = schema::shared_schema(from_abi(exports_.description));
    const schema::Schema& schema_ = *shared_schema_;
    std::vector<abi::ProcessType> code_;
    std::map<schema::TypeId, abi::UpgradeMessage> reloads_;
    std::map<schema::TypeId, abi::UpgradeMessage> vettings_;
    std::set<schema::TypeId> always_vetted_;
};

}  // namespace tandem
