// Both sides of a shelf, for a lane and nodes that run on one thread, as in the simulator.
#pragma once

#include <algorithm>
#include <map>
#include <utility>

#include "protocol/shelf.hpp"

namespace tandem {

class HeapShelf final : public Shelf, public NodeShelf {
public:
    BinPtr take_bin() override {
        std::erase_if(bins_, [](const auto& bin) { return bin.second.expired(); });
        const auto bin = std::make_shared<HeapBin>(++last_number_);
        bins_[last_number_] = bin;
        most_bins_ = std::max(most_bins_, bins_.size());
        return bin;
    }
    // That were in use at once, since the last call.
    std::size_t take_most_bins() { return std::exchange(most_bins_, 0); }

    std::shared_ptr<const char> map(Shelved shelved) override {
        const BinPtr bin = held(shelved.bin);
        return {bin, bin->view().data()};
    }

    void append(Shelved& written, ByteView bytes) override {
        bytes.copy(held(written.bin)->open(written.size + bytes.size()) + written.size, bytes.size());
        written.size += bytes.size();
    }

    Shelved write(BinNumber bin, const std::function<void(Buffer&)>& fill) {
        Buffer bytes;
        fill(bytes);
        Shelved written{bin};
        append(written, bytes.view());
        return written;
    }

private:
    class HeapBin final : public Bin {
    public:
        explicit HeapBin(BinNumber number) : number_(number) {}

        [[nodiscard]] BinNumber number() const override { return number_; }
        char* open(std::uint64_t size) override {
            bytes_.resize(size);
            return bytes_.data();
        }
        [[nodiscard]] ByteView view() const override { return bytes_; }

    private:
        BinNumber number_;
        std::string bytes_;
    };

    // Throws if the lane has let go of a bin that a node still uses.
    [[nodiscard]] BinPtr held(BinNumber number) const { return BinPtr(bins_.at(number)); }

    std::map<BinNumber, std::weak_ptr<Bin>> bins_;
    BinNumber last_number_ = 0;
    std::size_t most_bins_ = 0;
};

}  // namespace tandem
