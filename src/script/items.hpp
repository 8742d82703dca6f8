// Values that no type describes, as a journal and a state's notes hold them. An object stands as a number, which the
// caller gives it. Both outlast deploys, so this form may only grow.
#pragma once

#include <functional>
#include <tandem/encoding.hpp>
#include <unordered_map>

#include "script/contents.hpp"
#include "script/written_bytes.hpp"

namespace tandem::script {

class ItemWriter {
public:
    ItemWriter(const Engine& engine, std::function<std::uint64_t(Value)> number_of)
        : engine_(engine), number_of_(std::move(number_of)) {}

    void number(std::uint64_t number) { detail::put_varint(out_, number); }
    void text(std::string_view text);
    void item(Value value);
    void items(std::span<const Value> values);
    void edit(const Edit& edit);

    [[nodiscard]] std::string_view view() const { return out_.view(); }

    [[nodiscard]] bool has_holes() const { return has_holes_; }

private:
    bool has_holes_ = false;
    const Engine& engine_;
    std::function<std::uint64_t(Value)> number_of_;
    detail::Scratch out_;
    WrittenBytes written_;
    std::unordered_map<Value, std::size_t> names_;  // Each is spelled once.
};

// It throws Malformed.
class ItemReader {
public:
    // `to_bigint` is the language's function BigInt. The items name places in `objects`, which may grow meanwhile.
    ItemReader(const Engine& engine, Value to_bigint, std::string_view bytes, const std::vector<Value>& objects)
        : engine_(engine), to_bigint_(to_bigint), in_(bytes), objects_(objects) {}

    std::uint64_t number();
    std::string_view text();
    Value item();
    std::vector<Value> items();
    Edit edit();
    Value object();

private:
    const Engine& engine_;
    Value to_bigint_;
    detail::Input in_;
    const std::vector<Value>& objects_;
    std::vector<Value> names_;
};

// Reads the same with no engine, and so makes no values.
class ItemSkimmer {
public:
    explicit ItemSkimmer(std::string_view bytes) : in_(bytes) {}

    std::uint64_t number() { return in_.varint(); }
    std::string_view text() { return in_.take(in_.count(1)); }
    // Passes over what `ItemWriter::items` has written, and returns the keys among it.
    std::vector<std::string_view> keys_in_items();

private:
    detail::Input in_;
    std::vector<std::string_view> names_;
};

// A journal is JSON, so bytes go into it as base64.
std::string to_letters(std::string_view bytes);
std::string from_letters(std::string_view letters);

}  // namespace tandem::script
