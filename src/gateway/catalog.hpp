// The schemas of every module that the cluster has run. It lets only valid inputs through to a log, and can describe
// any record, reply or state, however old the code that wrote it.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <functional>

#include "cluster/map/map.hpp"
#include "module/schema/json.hpp"
#include "protocol/input_notes.hpp"
#include "protocol/requests.hpp"

namespace tandem::gateway {

inline constexpr const char* no_code_yet = "the cluster has no code yet: run tandem deploy FILE";

class Catalog {
public:
    // Returns the description of the module with that name, if this box has it.
    using Source = std::function<std::optional<std::string>(const std::string& name)>;

    // Schemas are never dropped, so pointers to them last.
    void set_modules(const Modules& modules, Source source);
    void set_map_version(std::uint64_t version);
    // A map reaches the gateway only by way of its box's disk, so a shard's word of a deploy can come long before it.
    void note_switch(const answer::Switched& switched);
    // Takes any description that has reached the box later than the map did.
    void complete() {
        if (!lacking_.empty()) add_lacking();
    }

    // Each is null if there is none.
    [[nodiscard]] const schema::Schema* current() const { return current_; }
    // The latest that some shard is known to have switched to. Enumerators are shown with its numbers.
    [[nodiscard]] const schema::Schema* running() const { return running_; }
    // Whether some number has stood for different enumerators in the modules that this box knows.
    [[nodiscard]] bool has_renumbered_enums() const { return has_renumbered_enums_; }
    [[nodiscard]] const schema::Schema* find(ModuleHash module) const;
    [[nodiscard]] const schema::Schema* schema_of(ByteView message) const {
        return schema_of(schema::fingerprint_in(message));
    }
    [[nodiscard]] const schema::Schema* schema_of(std::uint32_t fingerprint) const;
    // False while this box lacks the module of the message, or the one that numbers its enumerators.
    [[nodiscard]] bool can_describe(ByteView message) const;

    // One of the modules that would read an input now.
    struct Reader {
        ModuleHash module{};
        bool is_deploying = false;
    };
    // For a sender whose JSON has the right meaning only for the modules that it has `checked`.
    [[nodiscard]] std::optional<Reader> find_unchecked_reader(std::span<const ModuleHash> checked) const;

    // These two return the message to log, which lasts until the next call, or throw a Refusal.
    ByteView input_from_json(std::string_view process, std::string_view message_name, std::string_view json,
                             schema::Handling handling = schema::Handling::strict);
    // `senders` is the client's own description of the message, if it gave one.
    ByteView input_from_binary(std::string_view process, ByteView message, const schema::Schema* senders);
    // Says which modules judged the latest of those inputs, so that its shard can tell if this box's map is behind.
    // The views last until the next input.
    void note_modules(InputNotes& notes) const;
    // The same for a message that is logged as it came, and so means the same to every module. Set the caller first.
    void note_modules_for_unconverted(InputNotes& notes) const;

    // Appends {"type":...,"body":...}. The type is null if no module explains the message.
    void append_json(ByteView message, Buffer& out) const;
    // The same, with each enumerator's name in place of its number.
    void append_json_with_names(ByteView message, Buffer& out) const;
    // Appends {"encoded":...,"module":...}: the message's bytes in hexadecimal, and the module that `append_json` would
    // show it for. That is left out while this box lacks it.
    void append_encoded(ByteView message, Buffer& out) const;
    void append_record_json(ByteView record, Buffer& out);
    // Appends `,"reply":...,"reply_type":...` unless the reply is empty.
    void append_reply(ByteView reply, Buffer& out) const;

private:
    struct Known {
        ModuleHash hash;
        std::shared_ptr<const schema::Schema> schema;
    };

    void add_lacking();
    void choose_running();
    template <class Convert>
    ByteView convert_input(std::string_view process, ByteView original, Convert convert);
    void append_shown(ByteView message, bool names_enumerators, Buffer& out) const;
    // The module by whose numbers the message's enumerators are shown.
    [[nodiscard]] const schema::Schema* numbering_for(ByteView message) const;

    Source source_;
    std::deque<Known> known_;
    std::vector<std::string> lacking_;
    boost::unordered_flat_map<std::uint32_t, const schema::Schema*> by_fingerprint_;
    const schema::Schema* current_ = nullptr;
    const schema::Schema* deploying_ = nullptr;
    const schema::Schema* running_ = nullptr;
    ModuleHash current_hash_{};
    ModuleHash deploying_hash_{};
    std::uint64_t map_version_ = 0;
    std::uint64_t deploy_began_ = 0;
    answer::Switched latest_switch_;
    bool has_renumbered_enums_ = false;
    // These five are of the latest input.
    ModuleHash read_by_{};
    input_note::Alternative alternative_;
    Buffer converted_;
    Buffer converted_for_deploy_;
    schema::Problem problem_for_deploy_;
    Buffer last_record_;
    Buffer last_record_json_;
};

}  // namespace tandem::gateway
