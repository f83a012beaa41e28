// See partitioner.rs.

#include <atomic>

#include "rocksdb/sst_partitioner.h"
#include "rocksdb/utilities/object_registry.h"

namespace {

using namespace rocksdb;

constexpr char kName[] = "TableEnds";
size_t prefix_length;
std::atomic<uint64_t> least_file_bytes;

std::string_view Prefix(const Slice* key) { return key->ToStringView().substr(0, prefix_length); }

struct Partitioner : SstPartitioner {
  const char* Name() const override { return kName; }

  PartitionerResult ShouldPartition(const PartitionerRequest& request) override {
    bool is_large = request.current_output_file_size >= least_file_bytes.load(std::memory_order_relaxed);
    return is_large && Prefix(request.prev_user_key) != Prefix(request.current_user_key) ? kRequired : kNotRequired;
  }

  bool CanDoTrivialMove(const Slice&, const Slice&) override { return true; }
};

struct Factory : SstPartitionerFactory {
  const char* Name() const override { return kName; }

  std::unique_ptr<SstPartitioner> CreatePartitioner(const SstPartitioner::Context&) const override {
    return std::make_unique<Partitioner>();
  }
};

}  // namespace

extern "C" void ledgerline_register_partitioner(size_t length) {
  prefix_length = length;
  ObjectLibrary::Default()->AddFactory<SstPartitionerFactory>(
      kName, [](const std::string&, std::unique_ptr<SstPartitionerFactory>* owner, std::string*) {
        *owner = std::make_unique<Factory>();
        return owner->get();
      });
}

extern "C" void ledgerline_set_least_file_bytes(uint64_t bytes) { least_file_bytes = bytes; }
