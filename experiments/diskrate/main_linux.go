// Diskrate shows what a disk can take for minutes, with no Berth involved. Writers append to files with direct I/O and sync
// each write, as nodes' logs do, and start again from the beginning once the files have reached a given size.
// See journal/the-stalls.md.
//
//	go run ./experiments/diskrate -dir /mnt/disk -rate 600 -span 24000 -for 60s
package main

import (
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	writers   = 15
	period    = 3 * time.Millisecond
	blockSize = 4096
	maxWrite  = 1 << 20
	lineEvery = 3 * time.Second
)

// tally is what has been written since the last line.
type tally struct {
	sync.Mutex
	bytes int
	syncs []time.Duration
}

func main() {
	dir := flag.String("dir", ".", "a folder on the disk")
	rate := flag.Int("rate", 600, "MB a second, of all writers")
	span := flag.Int("span", 3000, "MB of all files")
	length := flag.Duration("for", time.Minute, "how long to write")
	flag.Parse()

	var t tally
	began := time.Now()
	for range writers {
		file, err := os.CreateTemp(*dir, "diskrate")
		must(err)
		must(os.Remove(file.Name()))
		_, _, errno := syscall.Syscall(syscall.SYS_FCNTL, file.Fd(), syscall.F_SETFL, syscall.O_DIRECT)
		if errno != 0 {
			log.Fatal(errno)
		}
		go write(file, float64(*rate)*1e6/writers, *span*1e6/writers, &t)
	}
	for total := 0; time.Since(began) < *length; {
		time.Sleep(lineEvery)
		t.Lock()
		bytes, syncs := t.bytes, t.syncs
		t.bytes, t.syncs = 0, nil
		t.Unlock()
		total += bytes
		fmt.Printf("%3.0f s %5.1f GB %4.0f MB/s", time.Since(began).Seconds(), float64(total)/1e9, float64(bytes)/1e6/lineEvery.Seconds())
		if slices.Sort(syncs); len(syncs) > 0 {
			fmt.Printf("  a sync: p50 %v, p99 %v", syncs[len(syncs)/2].Round(time.Microsecond), syncs[len(syncs)*99/100].Round(time.Microsecond))
		}
		fmt.Println()
	}
}

// write syncs what has become due since its last write.
func write(file *os.File, bytesPerSecond float64, span int, t *tally) {
	data, err := syscall.Mmap(-1, 0, maxWrite, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE) // it is aligned
	must(err)
	_, _ = rand.Read(data)
	for offset, last := 0, time.Now(); ; {
		time.Sleep(period - time.Since(last))
		n := min(maxWrite, (int(time.Since(last).Seconds()*bytesPerSecond)/blockSize+1)*blockSize)
		if last = time.Now(); offset+n > span {
			offset = 0
		}
		_, err := file.WriteAt(data[:n], int64(offset))
		must(err)
		must(syscall.Fdatasync(int(file.Fd())))
		offset += n
		t.Lock()
		t.bytes, t.syncs = t.bytes+n, append(t.syncs, time.Since(last))
		t.Unlock()
	}
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
