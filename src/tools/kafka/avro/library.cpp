#include "tools/kafka/avro/library.hpp"

#include <boost/unordered/unordered_flat_set.hpp>
#include <cstdlib>
#include <exception>
#include <mutex>
#include <utility>

namespace tandem::kafka::avro {
namespace {

// The library trusts the lengths and counts in a record. It allocates for each before it reads on, so its allocator is
// where a record is bounded (journal/avro.md).
constexpr std::size_t bytes_for_a_record = std::size_t{64} << 20U;

struct Reading {
    std::size_t allowance = bytes_for_a_record;
    boost::unordered_flat_set<void*> blocks;  // The library loses some of these if the read fails.
};

thread_local Reading* reading = nullptr;  // Null except while a record is read.

void* reallocate(void* /*owner*/, void* block, std::size_t old_size, std::size_t new_size) {
    if (reading != nullptr && new_size > old_size) {
        if (new_size - old_size > reading->allowance) {
            reading->blocks.insert(block);
            return nullptr;
        }
        reading->allowance -= new_size - old_size;
    }
    if (reading != nullptr) reading->blocks.erase(block);
    if (new_size == 0) {
        std::free(block);  // NOLINT(cppcoreguidelines-no-malloc)
        return nullptr;
    }
    void* const moved = std::realloc(block, new_size);  // NOLINT(cppcoreguidelines-no-malloc)
    if (reading != nullptr) reading->blocks.insert(moved);
    return moved;
}

}  // namespace

void check(int result) {
    if (result == 0) return;
    // The library puts a few words before the cause for each level that it leaves.
    const std::string_view text = avro_strerror();
    const std::size_t last = text.rfind(": ");
    throw BadValue(std::string(last == std::string_view::npos ? text : text.substr(last + 2)));
}

Datum::Datum(std::string_view schema) {
    static std::once_flag once;
    std::call_once(once, [] { avro_set_allocator(reallocate, nullptr); });
    if (avro_schema_from_json_length(schema.data(), schema.size(), &schema_) != 0) throw BadValue(avro_strerror());
    class_ = avro_generic_class_from_schema(schema_);
    if (class_ == nullptr) {
        avro_schema_decref(schema_);
        throw BadValue(avro_strerror());
    }
    if (avro_generic_value_new(class_, &value_) != 0) throw std::bad_alloc();
}

Datum::~Datum() {
    avro_value_decref(&value_);
    avro_value_iface_decref(class_);
    avro_schema_decref(schema_);
}

avro_value_t& Datum::read(std::string_view bytes) {
    const std::unique_ptr<avro_reader_t_, decltype(&avro_reader_free)> reader(
        avro_reader_memory(bytes.data(), std::ssize(bytes)), avro_reader_free);
    Reading this_one;
    reading = &this_one;
    const int result = avro_value_read(reader.get(), &value_);
    if (result != 0) avro_value_decref(&value_);
    reading = nullptr;
    if (result != 0) {
        for (void* const lost : this_one.blocks) std::free(lost);  // NOLINT(cppcoreguidelines-no-malloc)
        if (avro_generic_value_new(class_, &value_) != 0) std::terminate();
    }
    if (result == ENOMEM) throw BadValue("it claims to be far larger than a message may be");
    check(result);
    if (avro_skip(reader.get(), 1) == 0) throw BadValue("it goes on after the end of its value");
    return value_;
}

}  // namespace tandem::kafka::avro
