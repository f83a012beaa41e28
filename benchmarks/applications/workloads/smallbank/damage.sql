UPDATE checking SET bal = bal - 100000000 WHERE custid = 1;
